# Bug 285: a ban made just before a restored collection opened might never reach it

State: fixed

Found by: [an independent review](../reviews/review-of-the-restore-rule-and-bans.md).

## How it showed

A key was banned in the original during the restore's last step. The copy opened, took an upsert of that key, and showed the row. With the command killed at the opening, that lasted for good, and nothing reported it.
With `--replay-until` the backup's own row stayed. If the command lived, it deleted that row and still counted it as restored.

## Cause

The gateways finish an opening by themselves, but replayed only deletes. The last bans were left to the command, after reads had been let in.

## Fix

The catch-up that holds reads back now copies the related names' bans first. Rows with string keys are found among the writes since the opening, or in all the files if some deletes are not replayed.
The command then counts the rows by the bans that the target really has.

Two other designs were rejected on paper. Taking bans from the mirrors, beside the deletes, needs a full copy after the positions are read. With a large ledger the mirrors would have moved on each time, and the restore would never end.
Remembering which of the ledger's files had been read needs new state in the catalog.

The first fix counted the rows before the command's last import. Under load, bans arrived between the two, and the count was 702 for 701 rows.

## Tests

`make regression ONLY=285` fails without the fix.

## Cost

With a million bans, reads waited 0.67 s at the opening instead of 0.05 s, and a restore of nine rows took 14.8 s instead of 11.0 s. That is one run of each on four busy cores, and includes the fix of bug 289.
An opening that takes over 0.9 s is joined by every gateway, and each then loads the bans. New bans of string keys need a write to the store before reads are let in.
