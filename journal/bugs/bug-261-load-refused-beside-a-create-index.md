# Bug 261: a new load was refused if a create_index ran beside it

State: fixed

Found by: an independent tester of the fix of bug 228.

## How it showed

With no fault, one pymilvus client created an index while another loaded the collection, a second after it had been released. 10 of 20 loads were refused. The fix of bug 228 caused this, and no release had it.

## Cause

A release's note has no version until later, and the load took the version of the last change of any kind, which was the new index.

## Fix

Every alteration first dates the notes of releases and dropped indexes, so only the removal's own version counts.

## Tests

`test_load_beside_a_create_index`.

## Cost

None.
