# Bug 675: A copy that lands after the switch starts its listing's time to live again

State: fixed

Found by: an independent test of the operator's tools.

## How it showed

A batch of the backfill lands after the switch, with the version that the row has already. The listing then outlives its expiry, by up to a whole TTL.

## Cause

`editAfterSwitch` makes it an ordinary edit, which passes `gte` and stamps the row anew.

## Fix

A patch whose version both collections have already keeps the stored row's time of writing. Skipping it would lose a repaired vector.

## Tests

`test_late_copy_keeps_its_originals_age`.

## Cost

None.
