# Bug 551: pymilvus 2.4's retry IDs no longer bind, and its conditions stick

State: open

Found by: an independent test of the clients.

## How it showed

With a new retry ID on every call, a delete that was repeated under its ID erased a later listing, an upsert whose ID preceded a takedown undid it, and an upsert applied after its expiry. The fix of bug 461 caused those three.

Also, after one call with `if_unchanged_since`, the client's plain takedown of a key written since is refused.

## Likely cause

`ownRetryID` ignores every ID of that release, even at its first use. `conditionOf` does not allow for `KeepsRequestID`.

## Tests

`test_retry_ids_bind_an_older_pymilvus` and `test_takedown_that_follows_a_conditional_write`.
