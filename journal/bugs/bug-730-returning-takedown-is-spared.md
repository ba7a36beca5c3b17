# Bug 730: A returning replica's takedown is dropped, though its key was not listed again

State: fixed

Found by: an independent test of the fixes of the core.

## How it showed

Replicas that were cut off acknowledged a delete after `force-recover --accept-data-loss`. Before they returned, the new log took 600,000 other keys, or one partial update of that row.
The gateway then logged the key as spared, and the row stayed. With 100 other keys the delete applies. This is what remains of bug 690, and it breaks P43.

## Cause

`deleteAgain` uses a client's condition, which skips a key that the shard cannot check, and counts an edit as a new listing. The saved file is then removed.

## Fix

Log entries and the record of last writes now tell an edit from a listing. The leader [judges each key](../../internal/role/stream/shard/returned.go) of a returned delete against that record and its log, and spares only those that were listed later.
An edit would have skipped a key that was taken down, so the delete removes its row. The same goes for an edit in a successor. If the record cannot be read, the replica keeps its file and tries again.

An earlier fix sent the skipped keys as a late call, and halved them until it found the relisted ones. That could not see edits, and gave up after 15 s.
A key was still spared if the record had a gap, which was [bug 877](bug-877-returning-takedown-beyond-the-record.md).

## Tests

`test_takedown_of_a_returning_replica_whose_key_was_not_listed_again`, `test_takedowns_of_a_returning_replica_reach_the_successor` and `TestAnEditIsAWriteButNoListing`.

## Cost

From cluster version 34, an edit's entry has one more tag, and a key that is both listed and edited takes 32 bytes in the record, not 16. A lookup of written keys makes two probes for each.
An edit that inserts missing keys counts as an edit, even if it made the row.
