# Bug 413: A write that applied is called refused if the collection was altered before its retry

State: open

Found by: an independent test of the clients (C14).

## How it showed, and its likely cause

- What: a pymilvus insert applies, its reply is lost, the collection is renamed or a max_length lowered, and the retry is told `refused` while the row is stored. Promise: P5, P7.
- Cause: retry.go `reportUnread` and `dependsOnTiming` take Invalid and NotFound to hold for every attempt.
- Server can fix: yes. Say `outcome unknown` if the call may be a retry and the name or the schema has changed lately (a stale `schema_timestamp` shows the latter).

## Fix

None has landed. Any cause or fix above comes from reading the code.

## Tests

`test_C14_write_that_applied_is_not_called_refused`, expected to fail.
