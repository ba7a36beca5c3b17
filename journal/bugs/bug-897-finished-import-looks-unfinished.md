# Bug 897: A finished import can look unfinished, so the next leaves out rows

State: open

Found by: an independent test of the fix of 860, which caused it.

## How it showed

The store refused deletes as an import ended, and a second gateway restarted or wrote its record late. The next import of that file left out a row that had been deleted in between, named it, and exited with 0.

## Cause

Other gateways now store the start of a run too, and their listings override the first gateway's pending end.

## Fix

None yet, for lack of time. The fix of 860 stays, since a takedown that is silently undone is worse than a row that is left out and named.

## Tests

`test_finished_import_stays_finished_beside_another_gateway`.
