# Bug 14: auto IDs overwrote rows that were upserted with their keys

State: fixed

Found by: the independent review of 624ed7e.

## How it showed

Rows were copied, with their keys, into a collection with auto IDs. The next inserts were given the same keys, and replaced them.

## Cause

The catalog kept gateways out of one another's blocks of IDs, but an upsert or an import may write any key.

## Fix

Raising a counter on each upsert cannot protect a block that another gateway is already using, and one large key would use up all the IDs. Instead the insert looks:

- A [gateway](../../internal/cluster/serving/autoid.go) that reserves a block reads which rows lie in it, and starts after them.
- It then watches its mirrors for keys in the rest of the block. If it misses part of a log, it reads the block again.
- The [insert](../../internal/role/gateway/insert_new.go) is a conditional write: the leader skips a key that has changed since the gateway last looked. That row gets another ID.
- For that check the [leader](../../internal/role/stream/shard/condition.go) keeps the last 262,144 keys that clients gave, so neither seals nor other inserts with auto IDs get in its way.

## Tests

`TestAutoIDsPassTheRowsThatAreWrittenIntoTheirBlock`, `TestARowWhoseAutoIDIsTakenMeanwhileGetsAnother`, `TestAnInsertWithAutoIDsIsCheckedOnlyAgainstUpserts`,
`test_auto_ids_spare_upserted_rows`,
`test_auto_ids_spare_rows_upserted_into_a_block_in_use` and `test_auto_ids_spare_upserts_that_race_them`.

## Cost

A gateway's first insert with auto IDs into a collection scans for a range of keys, which needed the query nodes until [bug 144](bug-144-auto-ids-without-query-nodes.md) was fixed. The leader checks each such insert against the last
few upserts, whose keys take a few megabytes at most. A message between nodes has a new field. An insert that collides with a concurrent upsert is applied in two steps. One that the leader cannot check for 10 s is refused as overloaded.

## Review

See the [independent review](../reviews/review-of-restores-and-auto-ids.md).
