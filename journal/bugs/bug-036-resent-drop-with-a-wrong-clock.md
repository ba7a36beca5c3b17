# Bug 36: a resent drop destroyed a new collection when a gateway's clock was fast

State: fixed

Found by: the independent review of 624ed7e.

## How it showed

A drop applied through one gateway, and the collection was made anew. pymilvus resent the drop through a gateway whose clock was a minute fast, and it applied again.

## Cause

Drops, creations and changes bore one gateway's wall-clock time, and were compared with another's.

## Fix

They bear the catalog's version instead. Each gateway notes when it first sees each version, by its monotonic clock (`gateway/versions.go`), and so knows which
versions may be later than a call. It sees a version late, if anything, so it errs towards taking a call for old. Before its own start it knows nothing, and every version may be later.

## Tests

`TestAVersionNeverSeemsOlderThanItIs`, `TestAMarkedRetryDropsOnlyWhatIsOlderThanItsCall` and `test_resent_drop_with_a_wrong_clock`.

## Cost

A gateway that has been up for less than a call's possible age challenges a pymilvus drop of any name that was dropped before. A call that cannot answer a challenge fails
meanwhile: for its timeout plus 15 s, or until it is given one. The catalog's `Created`, `Changed` and drop times give way to versions. An older catalog still opens, and its
drops count as older than any gateway's start. Speed was not measured.

## Review

See the [review of the fixes for clocks, drops and retry IDs](../reviews/review-of-clocks-and-drops.md).
