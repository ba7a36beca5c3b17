# Bug 1745: During a change of model, a replayed delete lets an event undo a takedown

State: fixed

Found by: [an independent review](../reviews/review-of-the-feed-and-roles.md), with a model of shuffled events. It failed on two seeds of three.

## How it showed

A moderator deleted a row of version 5. The collection then began to forward its takedowns, and the stream replayed that key's delete at version 2. After the switch, a replayed version 5 listed the row again.

## Cause

The old collection knew that the key's last delete had no version, and left it so. The successor knew nothing of that delete, and recorded version 2. The switch copied the takedown, but it was then not the key's last delete.

## Fix

Before it [forwards](../../internal/role/gateway/delete_versions.go) a versioned delete of keys that had no rows, the gateway asks the old collection's leaders which of them are down whatever the version. Those go on as plain deletes.

Copying the record when forwarding begins was the other option. A takedown and a replay could both fall inside that copy, and a collection's first versioned delete may come later.

## Tests

`test_a_replayed_delete_that_is_forwarded_keeps_a_takedown_final`.

## Cost

One dry run for such a delete, only while takedowns are forwarded.

A versioned delete of a row and a plain one of the same key, sent at once, may still reach the successor in the other order. It then keeps the version, so a later event lists the key, but no replay of the row does.
