# Bug 419: after a rename, restores hold live rows and releases are refused

State: fixed

Found by: an independent test of the operator's tools

## How it showed

Rows that had been deleted and listed again before a backup were held, or could not be released, once the collection was renamed.

## Cause

A delete's identity included its collection's name, so under a second name it looked like a new delete.

## Fix

Copies of a delete are merged by key, time, cluster and collection ID. No file's format changes.

## Tests

The `test_O15_*` regression cases.

## Cost

None.
