# Bug 301: one relisted key slows every pymilvus batch that holds it

State: open

Found by: an independent review.

## How it showed

For an hour after a key was deleted and listed again, each pymilvus batch that held it was several times slower. No answer is wrong.

## Cause

Each could be the retry of a call from before the delete, so each is challenged.

## Fix

None yet. [Charging the conflict once](../api/charging-a-conflict-once.md) weakened the guard (bug 298), and was reverted. A retry ID avoids the cost.

## Tests

`test_a_relisted_key_is_charged_once`, which is expected to fail.

## Cost

None.
