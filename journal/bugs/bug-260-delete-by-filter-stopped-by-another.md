# Bug 260: a new delete by filter gives up half done when another caller's identical delete ends

State: open

Found by: an independent tester of the fix of bug 195.

## How it showed

Two pymilvus clients sent the same filter, and the first call ended 0.3 s after the second began. The second got "outcome unknown" after 16,384 rows, and left 133,616 that had matched throughout. That was so in 2 of 3 trials, and in 4 of 4 at b67bba4.
Under faults, with six callers of one filter, 2 of 851 new deletes failed, against 7 of 843 at b67bba4. None was confirmed wrongly.

The fix of [bug 195](bug-195-quick-retry-of-a-delete-by-filter.md) added one case. A new `_async=True` delete went to a gateway that heard from the logs 30 or 100 ms late, an identical delete ended elsewhere meanwhile, and matching rows were then listed.
It failed in 24 of 24 trials, and in none at b67bba4, though it had no row to remove. That fix makes the attempt wait for its first snapshot before it asks about identical calls. It was kept, since the other order loses a listing.

## Cause

This is the cost of the fix of [bug 146](bug-146-delete-by-filter-outlives-its-retry.md). An attempt stops if an identical call ends after its first 200 ms, since that may have been its own retry. Once it has deleted rows, it is not challenged.

## Fix

None was tried. The attempt could go on, and delete only rows that are unchanged since its first snapshot. Until then, repeat a delete that fails.

## Tests

`TestANewDeleteByFilterOutlastsAnIdenticalOneThatEndsLater`, on a model of a shard, is expected to fail.

## Cost

None.
