# Bug 1063: A delete fails with "outcome unknown" because a copy overtook it

State: fixed

Found by: an independent review.

## How it showed

On a busy machine, a delete through the alias right after that key's copy applied in the old collection and failed in the successor. The copy stayed until a retry or the switch.

## Cause

The forward carries the client's guard. The successor took the copy for a listing that was later than the delete.

## Fix

Until the switch the old collection decides. So after such a refusal, the copies whose originals are gone are deleted, and a ban is sent again with no guard.
After a switch the later write may be a real listing, so the refusal stands.

## Tests

`test_delete_that_a_copy_overtakes_is_forwarded`.
