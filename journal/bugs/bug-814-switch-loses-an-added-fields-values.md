# Bug 814: A switch loses the values of a field that was added to the new collection as it asked

State: open

Found by: an independent test of the core.

## How it showed

A field `hidden`, false by default, is added through the alias during a change of model. A row is written and copied with `hidden` true. The switch is refused: "add it, and switch again".
After that it passes, and the row has `hidden` false. No node fails. If the new collection gets the field before the copy, the value stays.
That breaks P28.

## Likely cause

The copy stored the value as a dynamic field, which the added field hides. The fix of bug 744 checks only that the field exists, and `sameFields` compares only versions.

## Tests

`test_switch_keeps_the_values_of_a_field_that_was_added_meanwhile`.
