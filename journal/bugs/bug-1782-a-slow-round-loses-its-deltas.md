# Bug 1782: A copier whose rounds outlast the deltas fails needlessly, and fills the standby

State: fixed

Found by: [an independent review](../reviews/review-of-the-standby.md), from its author's doubt.

## How it showed

In a round that was longer than a replaced file lasts, a delta was gone before its turn came, and the round failed. No failed round deleted anything, so the standby kept every file that it had copied, with its erased rows.

## Cause

Files were copied in random order, and only after the feed's folders had been listed. Deletion followed only a checkpoint.

## Fix

The [copier](../../internal/storage/standby/copier.go) takes the files that are replaced soonest first: deltas by tier, checkpoints, and then the oldest bases. A failed round deletes the files that only failed rounds have wanted, once the primary has replaced them.

A hold, as a backup takes, would let any link finish. It would also let a slow second site fill the primary's store and delay its erasure, so it was not built.

## Tests

`TestARoundMayOutlastItsDeltas` and `TestAStandbyThatIsBehindGathersNoFiles`.

## Cost

A link that is slower than the primary's writes to its store still never catches up, and the last checkpoint's files stay. What an earlier copier's failed rounds left stays until a round succeeds.
