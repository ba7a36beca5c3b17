# Bug 1260: A late plain copy revives a row that expired only in the successor

State: open

Found by: [an independent review](../reviews/review-of-stamps-and-the-model.md).

## How it showed

After a switch, an edit through the alias made a row expire. A plain copy of it then landed, and the row was back.

## Cause

`endedSinceSwitch` looks only for deletes on record.

## Tests

`test_late_plain_copy_revives_no_row_that_expired_in_the_successor`.
