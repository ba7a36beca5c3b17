# Bug 897: A finished import can look unfinished, so the next leaves out rows

State: fixed

Found by: an independent test of the fix of 860, which caused it.

## How it showed

The store refused deletes as an import ended, and a second gateway restarted or wrote its record late. The next import of that file left out a row that had been deleted in between, named it, and exited with 0.

## Cause

Other gateways now store the start of a run too, and their listings override the first gateway's pending end.

## Fix

The record of runs is gone: [a file never overrules a takedown](../handoff/imports-and-takedowns.md). The second import now always leaves the row out, and exits with 3, unless `--as-of` says that its data is newer.

## Tests

`test_finished_import_stays_finished_beside_another_gateway`.
