# Bug 144: a gateway's first insert with auto IDs needs the query nodes

State: fixed

Found by: the independent [review of restores and auto IDs](../reviews/review-of-restores-and-auto-ids.md).

## How it showed

Both query nodes were killed. Inserts with auto IDs went on through the gateway that had taken one before, and failed through the other.

## Cause

The fix for [bug 14](bug-014-auto-ids-overwrite-rows.md) brought this in. A gateway reads which rows lie in a block of IDs before it gives any out, and only the query nodes can answer for sealed rows.
The insert was refused, where it could once overwrite a row.

## Fix

A [gateway](../../internal/cluster/serving/autoid.go) reads the rows in its spare block as soon as it has reserved that, and watches its mirrors for more. An insert whose own block the query nodes
cannot read within 2 s takes its IDs from the spare.

A gateway that starts during the outage has no such block. It reads the keys from the newest view's [files](../../internal/storage/segment/keys.go) instead. If the insert times out first, the next one goes on from the file that it had reached.

## Tests

`test_auto_id_inserts_go_on_without_the_query_nodes` and `test_gateway_that_starts_without_the_query_nodes_gives_out_auto_ids`.

## Cost

Each gateway makes one scan for a range of keys when it opens a collection with auto IDs. Without the query nodes its first insert takes 2 s. If it started without them, that insert
waits 5 s and then for one read of all the collection's files, since they keep keys beside vectors. For a very large collection that can outlast the outage. It was not measured.

## Review

See the [independent review](../reviews/review-of-the-gaps-in-restores.md).
