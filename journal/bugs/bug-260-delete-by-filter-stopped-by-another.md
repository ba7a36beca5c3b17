# Bug 260: a new delete by filter gives up half done when another caller's identical delete ends

State: partly fixed

Found by: an independent tester of the fix of bug 195.

## How it showed

Two pymilvus clients sent the same filter, and the first call ended 0.3 s after the second began. The second got "outcome unknown" after 16,384 rows, and left 133,616 that had matched throughout. That was so in 2 of 3 trials, and in 4 of 4 at b67bba4.
Under faults, with six callers of one filter, 2 of 851 new deletes failed, against 7 of 843 at b67bba4. None was confirmed wrongly.

The fix of [bug 195](bug-195-quick-retry-of-a-delete-by-filter.md) added one case. A new `_async=True` delete went to a gateway that heard from the logs 30 or 100 ms late, an identical delete ended elsewhere meanwhile, and matching rows were then listed.
It failed in 24 of 24 trials, and in none at b67bba4, though it had no row to remove. That fix makes the attempt wait for its first snapshot before it asks about identical calls. It was kept, since the other order loses a listing.

## Cause

This is the cost of the fix of [bug 146](bug-146-delete-by-filter-outlives-its-retry.md). An attempt stops if an identical call ends after its first 200 ms, since that may have been its own retry. Once it has deleted rows, it is not challenged.

## Fix

An attempt that has deleted rows now goes on, and deletes every matching row that is unchanged since it began. It succeeds if the other matching rows are new, or the other call has covered them.
It also asks about earlier calls before it waits for its first snapshot, which the fix of bug 207 makes safe. See [the design](../api/overlapping-deletes-by-filter.md).

On real processes, 9c5d3a5 left 283,616 of 300,000 rows in 2 of 2 trials. With the fix, a delete of 100,000 rows beside a stream of new listings succeeded in 2 of 2.

## What remains

The call still fails if a row matched at its start, the other call missed it, and it has been rewritten since. It removes all the other rows first: in 2 of 2 trials it left just that one.
An attempt that is overtaken before it has deleted anything is challenged, as before. These histories give the gateways the same requests at the same times.

| | What happened | The row |
|---|---|---|
| A | Two threads of a client send the delete. A row is listed between their first snapshots. The thread that missed it is answered, and the row is rewritten | Matched throughout the other thread's call, so it must go |
| B | One thread sends it, and resends it when a proxy gives up. The retry takes its snapshot first, and the row is listed. The retry is answered, and the row is rewritten | Was written after the call, so it must stay |

Only an error is right for both. The error is also given when the calls began further apart than in B. Telling that would rest on how long a request can have been under way, and was not tried.

## Tests

`TestADeleteByFilterGoesOnAfterAnIdenticalOneEnds`, `TestALongDeleteByFilterTellsNewRowsByItsSnapshot` and `TestADeleteByFilterWithASlowFirstSnapshotIsNotChallenged`.
`TestANewDeleteByFilterOutlastsAnIdenticalOneThatEndsLater` has the rewritten row, and is expected to fail.

## Cost

An SDK's delete of more than one page pins a snapshot, as an iterator does, until 10 s after its last full page. That becomes five minutes if it fails as above, or shares the pin.
