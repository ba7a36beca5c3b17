# Bug 401: A gateway that missed a change writes and deletes by the old definition

State: open

Found by: an independent test of the log and the gateways (L3); an independent test of the log and the gateways (L4); an independent test of the log and the gateways (L9); an independent test of a marketplace's work (M4); an independent test of a marketplace's work (M8); an independent test of a marketplace's work (M15).

## How it showed, and its likely cause

### L3

- Kind: **lost data**. P236, P28, P14, P224, P57.
- Case `value_of_an_added_field`: after `add_collection_field("stock", default 1)` has returned, a running pymilvus client upserts `stock: 0`. It is acknowledged,
  and every strong read says 1. The value went into `$meta`, where the new field hides it. A current gateway answers "schema mismatch", and the SDK then encodes it again.
- Case `new_row_has_its_whole_time_to_live`: after a collection's first TTL is set, an insert gets no time of writing, so it counts from when the TTL was set.
  If the gateway has been out of date for longer than the TTL (10 s in the test), the acknowledged row is never readable.
- In one run by hand, a plain delete also made a permanent ban after `deletes_are_bans` had been dropped.
- Repeats: field, 8 of 8 upserts with local replicas, and 6 of 16 stateless (4 of 4 runs). Controls: 0 of 24. TTL: 4 of 6 inserts (2 of 2 runs); control 0 of 6.
- Cause: internal/role/gateway/routing.go, `sendByName`, sets `BeforeEpoch = def.NextRoutingEpoch()`, and hidden.go, `sendUnder`, tightens it only for named
  partitions. `putIn` and `editIn` (internal/api/milvus) never compare epochs. By the code, the window has no end for an idle collection at a gateway that cannot read the store (not run).
- Fix: send rows with `BeforeEpoch` one above the epoch of the definition that decoded them, and on `ErrRedefined` decode the request again.

### L4

- Kind: **lost data**, and **a confirmed takedown that still shows**. P46, P40, P201, P236, P57.
- Case `delete_by_an_added_field`: the dynamic field `stock` is made a real one. Row 1 gets stock 5 by an edit, and row 2 stock 0.
  `delete(filter="stock == 0")` succeeds. Row 1 is gone, and row 2 stays. In one run by hand, `bans/create` by filter did the same, and banned the wrong key.
- Case `takedown_in_a_partition`: a partition is dropped and made again, and a row is put in it. `delete(id in [k], partitionName)`
  succeeds, and strong reads go on returning the row.
- Repeats: field, 8 of 8 deletes with local replicas, and at least 9 of 14 with stateless gateways (4 of 4 runs). Partition, 6 of 6 (2 of 2 runs). Controls: 0 of 20.
- Cause: internal/api/milvus/delete_filter.go, `filterDelete.find`. It sees `answer.Epoch > d.collection.Epoch`, but only asks whether
  deletes have become bans (and for a ban, nothing). It goes on with the filter that `deleteRows` compiled from the old definition: `$meta["stock"]`, or the old partition's ID.
- Fix: if the first scan shows a newer epoch, start the call again under the new definition, as `withCurrentDefinition` does for reads.

### L9

- Kind: **lost data**. P236 (a changed property holds on every gateway), P2, P57.
- `tidewater.forward_takedowns_to` is dropped from the old collection, and that returns. A delete by key in the old collection then also deletes the key from the new one.
- Repeats: 5 of 6 deletes (2 of 2 runs). Control: 0 of 6.
- Cause: internal/role/gateway/routing.go, `sendByName`, calls `forwardTakedown` with the old `def` before its own write, which is the only one that has
  `BeforeEpoch`. The dry run in `forwardTakedown` uses `w.Retry`, which has none, so it passes.
- Fix: give that dry run `BeforeEpoch = def.NextRoutingEpoch()`, and make it for bans too.

### M4

- What: (a) a time with no offset is read in the old zone, five hours off. (b) With ttl_field, that acknowledged listing is expired at once.
  (c) A value for a newly added field is stored as a hidden dynamic one, and reads as null. (d) After the first TTL is set, the row gets no stamp and expires early.
- Promises: P236, P28, P233, P224, P57.
- Trigger: one gateway paused for about 1.5 s over the alter (6 s for d). A plain pymilvus insert is sent to it after the alter returned.
- Repeats: 12 of 12 with up to three tries a case (single tries: 12 of 15). Controls 8 of 8.
- Cause: role/gateway/routing.go sendByName sets BeforeEpoch to NextRoutingEpoch, so shards refuse a stale write only for a change of routing.
  api/milvus/collection.go alter does only Epoch++. Yet putIn decodes and stamps rows by the definition.
- Fix: have changes that alter decoding (field added, timezone, limits, first TTL) Reroute. On ErrRedefined, decode the request again in writeTo;
  `send` now resends the rows as they were decoded.

### M8

- What: (a) `stock` was added over a dynamic field: `stock == 0` deletes the row whose stock is 9 and spares the one with 0.
  (b) After a change of timezone, the wrong row goes. (c) A partition was dropped and made anew: a delete of key 2 in it succeeds with count 0, and the row stays.
- Promises: P46, P201, P236, P57.
- Trigger: one gateway paused for a few seconds over the alter. A REST delete is sent to it after the alter returned. Case (c) also showed with pymilvus
  and a retry ID. Plain pymilvus was right (6 of 6), probably because its challenge makes it resend.
- Repeats: 12 of 12 with up to three tries a case (single tries: 8 of 12). Controls 12 of 12.
- Cause: api/milvus/delete_filter.go filterDelete.find sees answer.Epoch > collection.Epoch, but checks only the ban property. The filter stays as it was
  parsed under the old definition. Reads return errRedefined here (collection.go, read).
- Fix: if the first scan shows a newer epoch, look the collection up and parse again (loop in writeTo on errRedefined). Do so for bans by filter too.

### M15

- What: the batch is sent 0.5 s after the ban's acknowledgement. It gets `outcome unknown`, and the other shard's rows are written. The banned key stays out.
- Promise: P105. Trigger: a paused gateway. Minor.
- Repeats: 4 of 4, with up to three tries. Control 4 of 4.
- Cause: cluster/shardclient/bans.go CheckBans trusts MayHaveBans without a lease.
- Fix: skip the check only while the leases are held.

## Fix

None has landed. Any cause or fix above comes from reading the code.

## Tests

`test_L3_value_of_an_added_field_is_stored_by_every_gateway`, `test_L3_new_row_has_its_whole_time_to_live_through_every_gateway`, `test_L4_delete_by_an_added_field_means_that_field_on_every_gateway`, `test_L4_takedown_in_a_partition_that_was_made_again`, `test_L9_delete_spares_a_collection_to_which_it_is_no_longer_forwarded`, `test_M4_write_through_a_gateway_that_missed_a_change`, `test_M8_delete_by_filter_through_a_gateway_that_missed_a_change`, `test_M15_batch_through_a_gateway_that_missed_the_first_ban`, expected to fail.
