# Bug 1261: A switch loses the default of a field that the original gained after the copy

State: fixed

Found by: [an independent review](../reviews/review-of-stamps-and-the-model.md).

## How it showed

The successor declared a field, and a row was copied with a null there. The original then gained that field with a default. The switch passed, and the value became a null.

## Cause

Adding a field renews no stamp, and a stamp counts only the successor's fields.

## Fix

A copy's stamp counts the original's fields too. It does not vouch for a field that the original gained later and has a value in, so the switch names the key until it is copied again.

Comparing every backfilled value would need no count. But a copy that changed one on purpose could then never pass.

## Tests

`test_switch_keeps_the_default_of_a_field_that_the_original_gained`, `test_gained_default_is_owed_until_the_row_is_copied_again` and `test_gained_field_leaves_a_deliberate_value_alone`.
