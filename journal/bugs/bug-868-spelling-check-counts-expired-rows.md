# Bug 868: The check of a delete's spelling counts expired rows

State: fixed

Found by: a reading of the code, and then reproduced on a real cluster.

## How it showed

Only an expired row had the field `state`. A delete by `state != "live"` removed every live row, though it is refused once the purge has run. Another delete was refused only for the sake of an expired row.

## Cause

`checkSpelling` read the stored rows, hidden ones included.

## Fix

It reads only the rows that clients can see.

## Tests

`test_check_of_spelling_ignores_expired_rows`.

## Cost

None.
