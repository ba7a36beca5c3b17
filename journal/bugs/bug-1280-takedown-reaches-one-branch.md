# Bug 1280: A takedown that races a hybrid search leaves its row with part of its score

State: fixed

Found by: the fuzzer, with seed 231012830 and stateless gateways.

## How it showed

A row was returned with its keyword score alone, while a delete of it was under way. Showing it was allowed, since the delete had not been acknowledged. Its score and rank were wrong.

## Cause

The branches share a snapshot, but each also hides the rows that are known to be deleted after it. A delete that reached the mirror between two branches hid the row from the later one only.

## Fix

If any branch hid a row for such a delete, the reader [gets the keys of all the hits](../../internal/data/paging/fused.go) at the same snapshot, and takes out those that are hidden by then.
A branch that loses a row is searched again, three times at most. Reading again at a later snapshot was the other option, but that needs a barrier, which a bounded read should not wait for.

## Tests

`TestATakedownBetweenTwoBranchesHidesItsRowFromBoth`, and the fuzzer. No cluster case forces the race.

## Cost

One read by keys, for a hybrid search that met a delete after its snapshot. It was not timed. If takedowns hit its rows four times running, a branch is a few rows short.
