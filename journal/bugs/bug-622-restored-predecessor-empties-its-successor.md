# Bug 622: A restored predecessor's deletes remove the rows of the collection that replaced it

State: fixed

Found by: an independent test of the fixes of imports and restores.

## How it showed

Clients moved to v2 by its own name, and v1 was dropped while it still forwarded. Later v1 was restored and cleared by a filter, which emptied v2. The restore prints one line about forwarding, and exits with 0.
9c5d3a5 passes the case.

## Cause

The fix of bug 422 resumed a restored collection's forwarding unless its successor had taken a name from it. Clients that move to the successor's own name leave no such trace.

## Fix

A restored collection never forwards, and the restore warns if its original did. Forwarding to a restored successor still resumes.

## Tests

The case of bug 622 in `test_reruns_and_restores_finds.py`.

## Cost

At the restore, the catalog is the same in both stories, so the operator must choose before a switch (bug 422).
