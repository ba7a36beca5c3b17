# Bug 622: A restored predecessor's deletes remove the rows of the collection that replaced it

State: open

Found by: an independent test of the fixes of imports and restores.

## How it showed

Clients moved to v2 by its own name, and v1 was dropped while it still forwarded. Later v1 was restored and cleared by a filter, which emptied v2. The restore prints one line about forwarding, and exits with 0.
9c5d3a5 passes the case.

## Likely cause

`resumeForwarding` in internal/api/admin/settings.go (bug 422) counts only a moved name as a takeover.

## Tests

The case of bug 622 in `test_reruns_and_restores_finds.py`.
