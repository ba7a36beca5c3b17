# Bug 496: Rows are lost if a file and both of its owners go before it is mended

State: open

Found by: an independent reading of the project's records (K19).

## How it showed, and its likely cause

Rows are lost if a file and both its owners go before mending; damage is noticed only on a read. A wrong store endpoint answers for 1 s. A frozen publisher can win a pruned number.

## Fix

None has landed. Any cause or fix above comes from reading the code.

## Tests

None yet.
