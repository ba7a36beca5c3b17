# Bug 497: Bans vanish unnoticed if both copies of an older file of their ledger are lost

State: open

Found by: an independent reading of the project's records (K11).

## How it showed, and its likely cause

Bans vanish unnoticed if both copies of an older ledger file go. A rollback or forced recovery can lose them, and an export carries none.

## Fix

None has landed. Any cause or fix above comes from reading the code.

## Tests

None yet.
