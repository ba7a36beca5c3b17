# Bug 338: a delete that looks like a retry and finds no row leaves no audit record

State: fixed

Found by: the promise check, as P122 in `stateless-audit` 259333.

## How it shows

A key was deleted, and a second later was deleted again with another reason, while its alias was being switched. Both calls were acknowledged, and `tidewater audit` showed only the first.
The delete that removed the row is always on record.

## Cause

A delete that may be a retry is stopped if its keys have changed since it may first have been sent. If a Strong read then finds none of its rows, it is acknowledged, and its keys never reached the log.

## Fix

Before it acknowledges such a call, the gateway sends its keys in a write marked `AuditOnly`. The log entry carries them in an extension of their own, from which the seal takes them for the audit log.
They are in no feed, tombstone or record of takedowns, and a forced recovery does not replay them. A true retry is now on record twice, which the manual says.

We rejected two simpler ways. Deleting the keys again, even on a condition, would let a true retry stop a later listing that is still on its way. A record written by the gateway would make a takedown wait for the object store.

## Tests

`test_a_repeated_takedown_is_on_record`, `TestAnAuditOnlyDeleteChangesNothing`, and rule P122 of the promise check.

We ran `stateless-audit` 259333 twice after the fix, and P122 held in both. The first run broke P46, P127, P134 and P137 by a delete by filter just after a switch, as [bug 351](bug-351-write-acts-on-an-outdated-copy.md) did.
The second had that bug's fix and broke no promise, but the machine was too busy for it to judge the times of seven faults.
