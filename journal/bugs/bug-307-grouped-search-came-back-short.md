# Bug 307: a grouped search that returned vectors could come back a group short

State: fixed

Found by: the fault suite's `iterators` scenario, with the seed 3587433255152835887, on its first run with grouped searches. It was never released.

## How it showed

One of 102 grouped searches returned nine groups of ten, though there were hundreds.

## Cause

A grouped search asks for more rows than it returns. To spare their vectors, it fetched those of the chosen rows afterwards, by key. That read honours later takedowns, as every read does, so a row could vanish between the two.

## Fix

Each round reads the vectors with its rows. The iterator also reads rows again by key, but it already made an exact search whenever that came back short.

## Tests

`TestATakedownDuringAGroupedSearchLeavesItsPageFull`, and the scenario.

## Cost

A grouped search that returns vectors reads up to twice as many in its first round.
