# Bug 1261: A switch loses the default of a field that the original gained after the copy

State: open

Found by: [an independent review](../reviews/review-of-stamps-and-the-model.md).

## How it showed

The successor declared a field, and a row was copied with a null there. The original then gained that field with a default. The switch passed, and the value became a null.

## Cause

Adding a field renews no stamp, and a stamp counts only the successor's fields.

## Tests

`test_switch_keeps_the_default_of_a_field_that_the_original_gained`.
