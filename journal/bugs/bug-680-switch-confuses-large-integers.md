# Bug 680: A switch takes large JSON integers that differ for the same

State: fixed

Found by: an independent test of the operator's tools.

## How it showed

No copy has a `write_condition`, so the switch compares every field. A dynamic field is changed from 2^60 to 2^60 + 1, and not copied. The switch passes, and the edit is lost. It needs an edit that changes no other field.

## Cause

`parsedJSON` reads numbers as float64.

## Fix

An integer that no float64 equals is compared by its digits.

## Tests

`test_switch_tells_large_dynamic_integers_apart`.

## Cost

None.
