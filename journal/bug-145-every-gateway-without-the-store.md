# Bug 145: reads stop after 1 GiB or five and a half minutes of writes when every gateway lacks the store

State: open

## How it showed

The only gateway lost the store, while the other nodes kept it and sealed 1.2 GB of upserts. The gateway then refused reads, although P58 says that they go on.

## Cause

This is what remains of [bug 50](bug-050-memory-without-store.md). A gateway opens new views only from the store. Until it can, it keeps every write since its view in memory, and the query nodes keep that view.
It [gives the view up](../internal/gateway/stuck.go) after 1 GiB, to bound its memory, or after five and a half minutes of new views, so that deleted rows can be erased.

## Fix

There is none yet. Higher limits would only put it off. A gateway would have to get new views, and their files, from the other nodes.

## Tests

`test_reads_go_on_through_a_gibibyte_of_writes_when_every_gateway_loses_the_store`, which is expected to fail. It shows the limit on bytes. The limit on time was found by reading, and no test here waits for it.

## Cost

None, since nothing has changed.
