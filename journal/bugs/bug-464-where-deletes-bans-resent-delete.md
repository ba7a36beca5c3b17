# Bug 464: Where deletes are bans, a resent delete erases a row that was listed after the lift

State: open

Found by: an independent test of a marketplace's work (M13); an independent test of the clients (C15).

## How it showed, and its likely cause

### M13

- What: pymilvus's delete applies and its reply is lost. The ban is lifted and the key relisted (or it is relisted and the property is then set). The SDK's own retry erases it.
- Promises: P44, P106. Trigger: a broken connection, with a lift or that change inside the retry's window; so it is rare.
- Repeats: 10 of 10. Control 5 of 5.
- Cause: api/milvus/delete_options.go deleteUnguarded skips the guard, and banID gives each attempt a new ID unless there is a retry ID.
- Fix: pass such deletes through call.submit with the plain delete's fingerprint.

### C15

- What: the delete's reply is lost, the ban is lifted, the key is listed, and pymilvus's retry erases it. Promise: P44, P106. By its name, market's M13 may be the same bug.
- Cause: delete_options.go `deleteUnguarded` has no guard, and `banID` is new for each pymilvus attempt. Server can fix: yes. Guard such a delete if the key has a lifted ban.

## Fix

None has landed. Any cause or fix above comes from reading the code.

## Tests

`test_C15_resent_delete_after_its_ban_is_lifted`, `test_M13_resent_delete_where_deletes_are_bans`, expected to fail.
