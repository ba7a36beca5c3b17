# Bug 814: A switch loses the values of a field that was added to the new collection as it asked

State: fixed

Found by: an independent test of the core.

## How it showed

A field `hidden`, false by default, is added through the alias during a change of model. A row is written and copied with `hidden` true. The switch is refused: "add it, and switch again".
After that it passes, and the row has `hidden` false. No node fails. If the new collection gets the field before the copy, the value stays.
That breaks P28.

## Cause

The copy stored the value as a dynamic field, which the added field hides. The fix of bug 744 checks only that the field exists, and `sameFields` compares only versions.

## Fix

The switch compares every value that both rows have under one name, except those that the copy may have changed on purpose. A matching version excuses only the fields that the copy could set.
A null in a field that was added to the successor may be older than the field, so it is compared. The switch names the keys, and copying them again mends them.
Under the test `gt` that second copy was skipped, so a current copy now replaces any row of its own version that the switch would refuse.

A first attempt told older rows by their number of stored values. That cannot work, since trailing nulls are not stored.

## Tests

`test_switch_keeps_the_values_of_a_field_that_was_added_meanwhile`. Also `TestWhichCopiesDiffer`.

## Since cluster version 36

A copy's [stamp](../api/row-stamps.md) says how many fields it could set, and `test_copy_vouches_only_for_the_fields_that_it_could_set` checks that. It ends two costs of the first fix:
a copy could not turn a value into a null in an added field, and fields that 9c5d3a5 added had no record.
