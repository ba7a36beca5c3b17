# Bug 576: after a conditional write, pymilvus 2.4's plain delete of another key can be refused

State: open

Found by: an independent test of the clients, as a part of bug 551.

## How it showed

After a write with `if_unchanged_since`, the client's plain delete of a key that somebody else had written since was refused.

## Cause

The SDK sends its last request ID, which holds the condition, with every later call.

## Why it is open

A job that upserts one key and deletes another, both under one snapshot, sends the same bytes. Ignoring its condition would silently erase a newer listing.
So the delete is refused, and the error says to give it a retry ID, which replaces the condition.

| | What happened | What is right |
|---|---|---|
| A | `upsert(1)` with the condition, and then `delete(2)` with none | Row 2 goes |
| B | `upsert(1)` and `delete(2)`, both with the condition | Row 2 stays, since it is newer than the snapshot |

## Tests

`test_takedown_of_another_key_after_a_conditional_write`.
