# Bug 166: one merge that could not finish stopped all merges of the record of last writes

State: fixed

Found by: the independent [review of the round's changes](../reviews/review-of-the-round.md).

## How it showed

The merge of the two largest runs did not fit in the store, or one replaced run could not be deleted. A hundred seals then left a hundred runs, in each case.
That is some 40,000 a day, each of which every lookup must search and every restart must fetch. Since the record only grows, a large merge fails to fit on any disk in the end.

## Cause

Each round chose the same merge, with all the newer runs added, and gave up at its first error. Before that it parsed every object's name once for each run.

## Fix

After a failure the [round](../../internal/storage/lastwrite/tree.go) tries a merge of at most half the size. A failed delete is reported, and stops nothing. Names are parsed once for all runs.

## Tests

`TestLaterRunsAreMergedThoughALargeMergeDoesNotFit` and `TestARunThatCannotBeDeletedStopsNoMerge`. No test shows it on real processes.

## Cost

The large merge is still tried every 20 s, and a round in which every merge fails does up to twice the work. It was not measured.

## Review

An independent review read the cases of a merge that is stored although it reports a failure, of a damaged input, and of empty runs, and found no fault.
