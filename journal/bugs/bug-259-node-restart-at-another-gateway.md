# Bug 259: a Node insert that restarts for a new schema, at another gateway, can undo a takedown

State: fixed

Found by: an independent tester of the fix of bug 203.

## How it showed

A collection had been created anew, so a Node client's next upsert was told of a new schema. That reply stalled for 2 s, and the row was taken down meanwhile. The SDK then made a new call by itself, and the row came back.
This is what [bug 203](bug-203-retry-restarted-by-a-new-schema.md) left. It can affect only a client's first writes after the collection was replaced.

## Cause

The new call has a new send time, and carries nothing of the first.

## Fix

A write whose rows fit the present schema is now applied, whichever schema its client had cached. So no SDK restarts it. Rows that would be stored differently do not fit:
a value of another type, a missing field that has no default, or a dynamic field that has since been declared.

Only such rows still get a mismatch. The first fix stays for them: a gateway [remembers](../../internal/api/milvus/sdkretry/restart.go) when the Node call was sent, and dates its restart from then.
If the schema really changed, and that one reply is held up, a restart by another SDK or at another gateway cannot be told from a new call. Never reporting a mismatch
would close that, but would leave every client failing until it restarted. A ban covers it.

## Tests

`test_node_upsert_that_restarts_at_another_gateway` and `test_node_upsert_that_restarts_after_a_held_reply`.

## Cost

A client can keep its old copy of the schema for good. The allowance of [bug 203](bug-203-retry-restarted-by-a-new-schema.md) therefore now applies only to a call that may be older than the collection.
