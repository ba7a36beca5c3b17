# Bug 551: pymilvus 2.4's retry IDs no longer bind, and its conditions stick

State: fixed

Found by: an independent test of the clients.

## How it showed

With a new retry ID on every call, a delete that was repeated under its ID erased a later listing, an upsert whose ID preceded a takedown undid it, and an upsert applied after its expiry. The fix of bug 461 caused those three.

Also, after one call with `if_unchanged_since`, the client's plain takedown of a key written since is refused.

## Cause

`ownRetryID` ignores every ID of that release, even at its first use. `conditionOf` does not allow for `KeepsRequestID`.

## Fix

`StickyIDs` tells from the order of a gateway's writes which of them an ID was meant for.

- An insert that is the first write to bear an ID is held to that ID's expiry, and is dated by its making.
- An ID that is left over never returns after another. If it does, with a delete that has applied, that delete is guarded as a retry until the ID expires.
- A delete ignores a condition under which its own connection has already written all of its keys.

Binding an ID in the logs at its first use was rejected. Behind a proxy that mixes clients, an ID that is left over would look new, and a takedown would be acknowledged without applying, as in bug 461.

`delete(ID)` twice in a row has the same bytes as `delete(ID)` and then a plain delete. The takedown wins, so such a repeat applies again, and a delete is never held to an expiry.
A condition that is left over for other keys is [bug 576](bug-576-leftover-condition-refuses-a-takedown.md).

## Tests

`test_retry_ids_bind_an_older_pymilvus` and `test_takedown_that_follows_a_conditional_write`.

## Cost

Each gateway knows only the writes that it has seen. After a client moves to another, its first insert under an expired ID fails and asks for a new one, and a repeated delete applies again.
Behind a proxy that mixes clients on one connection, a second takedown under a leftover ID can fail until that ID expires, with the same advice.
A conditional delete of a key that the same connection wrote under the same snapshot applies.
