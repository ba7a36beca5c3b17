# Bug 140: a copy whose opening was stalled shows a deleted row until the next replay

State: fixed

Found by: the independent [review of restores and auto IDs](../reviews/review-of-restores-and-auto-ids.md).

## How it showed

The write that opens a restored copy was stalled for 8 s, and no client called the copy. A row was taken down in the original meanwhile.
The copy then opened, and returned that row until the gateway had replayed deletes once more. That usually takes tens of milliseconds, and the test makes it take longer.
The command was still running. If it is killed before the write reaches the store, the copy stays closed.

## Cause

This is what remains of [bug 10](bug-010-killed-restore-opens.md). The gateway checked the age of its last replay before it wrote the catalog, but nothing bounds how long that write takes.

## Fix

Any last step can stall, so no replay before the opening is enough. The write that opens the copy now also records how far its deletes had been replayed
(`Origin.CatchUp`), and every gateway [holds back](../../internal/cluster/serving/catchup.go) its reads until a [replay](../../internal/api/admin/catchup.go) that began after the opening has finished. So every delete
that was acknowledged while the catalog still showed the copy as being restored is applied before any read is served. No clock decides that. Writes go on, and the replay spares their rows.

The gateway that opened the copy makes that replay, and then clears the record. If it has not within a second or two, the other gateways do so, from the changes that they
have kept since the last step began, or else from the record of deletes in the store. A gateway that has replayed serves reads at once, so a stall of the second write holds up nothing.

Holding back writes too was tried. The guard against late writes then refused one whose key the replay had deleted while it waited.

A delete that is acknowledged after the opening is promised only if it is before the timestamp that the command prints, as before.

## Tests

`test_copy_whose_opening_stalled_never_shows_a_deleted_row`, `test_copy_catches_up_from_the_store_after_every_gateway_died` and `test_copy_is_served_without_the_row_though_its_restore_stalls_after_the_opening`.

## Cost

A restore makes one more replay and one more write of the catalog, which has a new optional field. The time was not measured. During the last step every gateway keeps the
related collections' changes, for a minute at most. A replay from the store reads all the copy's files, to find the keys of the digests. If a related collection stalls just at the opening, or the command is killed and that collection's
record has a gap, the copy refuses reads until that is mended or accepted ([bug 163](bug-163-records-lost-as-a-copy-opens.md)). It used to serve the deleted rows.

## Review

See the [independent review](../reviews/review-of-the-gaps-in-restores.md).
