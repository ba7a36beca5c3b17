# Bug 495: With no index node, inserts of 100 rows or more fall to 0.7 MB a second

State: open

Found by: an independent reading of the project's records (K35).

## How it showed, and its likely cause

With no index node, inserts of 100 rows or more fall to 0.7 MB/s. Calls of under 100 escape that pacing, and small calls still compete with new listings.

## Fix

None has landed. Any cause or fix above comes from reading the code.

## Tests

None yet.
