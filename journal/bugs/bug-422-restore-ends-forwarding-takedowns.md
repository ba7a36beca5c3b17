# Bug 422: A restore ends the forwarding of takedowns

State: open

Found by: an independent test of the operator's tools (O7).

## How it showed, and its likely cause

- Kind: wrong answer (a taken-down row returns). Promises: P127, P43; docs/operate/backup-and-restore.md: "The new collection has the backup's properties".
- What happens: v1 forwards to v2, and both are backed up *with the property set*. Either is dropped and restored. The restore prints no warning, the property is gone, a delete through the alias is acknowledged, and the row is back after the switch. Unlike K10, the backup has the property.
- Cause: internal/role/gateway/catalog.go `create` replaces `def.Naming`, which holds `Successor`; `Drop` of a successor is allowed and ends the forwarding unannounced.
- Fix: have the restore set the successor again if it is live, or else warn; refuse to drop a collection that is another's successor, as for one with aliases.

## Fix

None has landed. Any cause or fix above comes from reading the code.

## Tests

`test_O7_takedowns_are_still_forwarded_after_a_restore`, expected to fail.
