# Bug 35: a resent drop destroyed a new collection after 256 other drops

State: fixed

Found by: the independent review of 624ed7e.

## How it showed

A drop applied and its reply was lost. The collection was made anew, and a job dropped 260 other names. pymilvus resent the drop, which destroyed the new collection.

## Cause

The catalog listed 256 drops, for ten minutes, and kept no sign of the ones that it had forgotten.

## Fix

`Catalog.ForgottenDrops` is a low-water mark: the version of the newest drop that is no longer listed. A call that may be older is treated as if its name had
been dropped, so it must show that it is new. Drops no longer expire by time. See also [bug 36](bug-036-resent-drop-with-a-wrong-clock.md).

## Tests

`TestAForgottenDropLeavesALowWaterMark`, `TestAMarkedRetryDropsOnlyWhatIsOlderThanItsCall` and `test_resent_drop_after_many_drops`.

## Cost

A new pymilvus drop that may be older than the mark is challenged, and succeeds at its second attempt. With no timeout, that is every one after the 256th drop,
and a Go retry of a drop then ends with an unknown outcome. The catalog has one more field, and keeps its last 256 drops
indefinitely. Speed was not measured.

## Review

See the [review of the fixes for clocks, drops and retry IDs](../reviews/review-of-clocks-and-drops.md).
