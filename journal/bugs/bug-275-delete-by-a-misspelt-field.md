# Bug 275: a delete by a misspelt dynamic field removed every row

State: fixed

Found by: an independent review.

## How it showed

`delete(filter='staus != "live"')` emptied a collection that was made by pymilvus's quick setup.

## Cause

Any unknown name is a dynamic field there, and a missing one is unequal to everything.

## Fix

The delete is refused, and the error names the field. [The design](../api/misspelt-fields.md) has the rule and the alternatives.

## Tests

`test_delete_by_a_misspelt_field` and `TestRowsThatPassOnlyThroughAnAbsentField`. The fuzzer checks that no row has a field for which a delete was refused.

## Cost

One more read for each dynamic field that a delete tests for inequality or null.
