# Bug 1301: A returning replica's delete spares a row where the record has a gap

State: fixed

Found by: the author of [the cure of bug 877](../log/returned-deletes.md), who left it.

## How it showed

The record of written keys had been thinned or lost. A returned delete then spared, and logged, a key that had been listed after the force but before the delete.
It also spared any row of a successor that had taken over before the force.

## Cause

A row said only under which catalog version it had been listed. In such a successor, nothing said which version to compare that with.

## Fix

The row has [the time of its listing](../log/listing-times.md). A successor's rows are judged by its own force. One that was not forced has every delete that was acknowledged, since the forward comes first.

## Tests

`test_returned_delete_removes_a_listing_that_it_followed_without_the_record` and `test_returned_delete_reaches_a_successor_that_took_over_before_the_force`.
