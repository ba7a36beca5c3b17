# Bug 177: a restore gave no warning of the deletes that force-recover had given up

State: fixed

Found by: the independent [review of the round's changes](../reviews/review-of-the-round.md).

## How it showed

A row was backed up and taken down, and `force-recover --accept-data-loss` then gave up the takedown. A restore of that backup had the row, printed no warning and needed no consent.
That breaks P96 of [the promises](../../test/promises/promises.md): a restore refuses unless it can prove that it knows every delete.

The row had come back in the live collection too, as the recovery said that it might, since a backup holds only sealed rows. But an operator who answered
the loss with a restore was led to believe that every takedown had been honoured.

## Cause

The first seal after the recovery covers the lost interval like any other, so the record of takedowns seemed to be complete.

## Fix

Before it forces a shard with a loss, the command [stores the interval](../../internal/storage/takedown/lost.go), from the last time that it prints until the present.
A [restore](../../internal/api/backup/plan.go) treats that as a gap, unless an earlier backup has copied those deletes. A later backup does not claim to cover it.

## Tests

`test_restore_after_force_recover_gave_up_a_takedown` on real processes, before and after a seal, a later backup and a drop; `TestLostIntervalsAreMergedAndNeverExpire`.

## Cost

A restore of a backup from before such a recovery needs `--accept-missing-takedowns`, even if the operator has repeated the deletes, since nothing can show that they all were.
Each reading of a collection's deletes lists one more folder. Each forced shard leaves an empty object under `takedowns/` for ever, which earlier versions ignore.

A recovery by an earlier version left no such object. The interval ends by the clock of the node that runs the command.
If that clock is ahead, a backup that is made just afterwards may need consent too.

## Review

See [the independent review](../reviews/review-of-the-last-fixes.md).
