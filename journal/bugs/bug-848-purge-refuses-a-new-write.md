# Bug 848: The purge of an expired row can refuse a new write of its key

State: open

Found by: an independent test of upgrades and the operator's tools.

## How it showed

A pymilvus upsert of an expired key, which had no other writer, was refused with `a delayed or resent write must not undo a later one`.
With 48 such writers on three cores, about one upsert in 50 was, in bursts at the purge's interval. None was if the rows had not expired, or with eight writers in one collection.

## Likely cause

The purge sends ordinary deletes. If one lands while a strictly guarded upsert is on its way to the leader, `lateCheck.overtaken` takes it for a takedown.

## What was tried

`overtaken` ignored a key's last delete if its cause was expiry. The case still failed five runs of six, with 1 to 10 refusals, so that change was not kept.
Some other rule of the guard must stop these calls too, perhaps that for a second attempt which comes late. The tables do not record a delete's cause.

## Tests

`test_purge_refuses_no_new_write_of_an_expired_key`. It depends on timing.
