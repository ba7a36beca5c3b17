# Bug 259: a Node insert that restarts for a new schema, at another gateway, can undo a takedown

State: partly fixed

Found by: an independent tester of the fix of bug 203.

## How it showed

A collection had been created anew, so a Node client's next upsert was told of a new schema. That reply stalled for 2 s, and the row was taken down meanwhile. The SDK then made a new call by itself, and the row came back.
This is what [bug 203](bug-203-retry-restarted-by-a-new-schema.md) left. It can affect only a client's first writes after the collection was replaced.

## Cause

The new call has a new send time, and carries nothing of the first.

## Fix

A gateway now [remembers](../../internal/api/milvus/restart.go) when each such call was sent, by its client and keys, and dates the next call with those keys from then. That covers the case above.

It does not cover a new call that goes to another gateway. The record would have to be kept at the client's home gateway, as challenges are, and every Node write would have to ask for it. That was not tried.
pymilvus and the Go SDK restart in the same way, and were not tested or changed.

## Tests

`test_node_upsert_that_restarts_after_a_held_reply` must pass, and `test_node_upsert_that_restarts_at_another_gateway` is expected to fail.

## Cost

If the new call went to another gateway, the record stays, and for 65 s it stops one relisting of the same keys after their takedown. A tester found that it had stayed for ever.
Each Node insert hashes its keys once more. One with an old schema is always put to the shards as a dry run before it is told so.
