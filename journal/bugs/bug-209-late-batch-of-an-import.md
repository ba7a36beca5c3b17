# Bug 209: a late batch of an import undid a takedown

State: fixed

Found by: an independent tester of the operators' commands.

## How it showed

A gateway was paused during `tidewater import`, and the operator stopped the command. One of the file's keys was then taken down through another gateway.
The first gateway woke and applied the batch that had been waiting for it, and the row came back. The same happened if the command was left running,
if the network held the batch, or if the command resent it. The batch of a killed command could also replace a newer row.

## Cause

The operators' API gave a batch a retry ID and nothing else. The ID stops a second application, but a shard can stop a late first one only if it is told how old the write is.

## Fix

Before each attempt the command [reads the gateway's monotonic clock](../../internal/api/admin/clock.go), and subtracts the time since it first tried to send the batch.
The batch carries that reading, so no two clocks need agree. The gateway then guards it like any other upsert that may have been held up:

- It does not apply over a delete that overtook it by more than 200 ms. The import stops, and says that importing the batch again brings the row back.
- It replaces a newer row only if the command's connection is still open 25 ms later.

A command of an earlier build sends no reading. Its batch is dated by its ID's expiry, which is by the command's wall clock, and only the first rule applies.

A restore is the only other user of this call, and needs no change. No client can write to its collection until every batch has applied on every shard.
A late copy of a batch then meets its own ID, or has expired. A restore that is run again makes a new collection. Its deletes are conditional, and spare any row that a client wrote.

## Tests

`test_held_batch_of_an_import_undoes_no_takedown` and `test_batch_of_a_killed_import_replaces_no_newer_row` fail without the fix.
`test_held_import_that_meets_no_takedown_of_its_rows_succeeds` checks that other concurrent writes do not stop an import.

## Cost

- An import stops if one of a batch's keys is deleted while that batch has been under way for over 200 ms.
- Each batch takes one more round trip, and the shard looks up each of its keys. A batch that meets a recent write of one of its keys is sent to the shards twice. Neither was measured.
- The operators' API has a new call, `clock`, so this build's `import` does not work with an earlier build's gateway.
