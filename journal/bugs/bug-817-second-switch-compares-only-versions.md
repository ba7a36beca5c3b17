# Bug 817: A second change of model compares only versions, though no copy had a condition

State: fixed

Found by: an independent test of the core.

## How it showed

A first change of model copies with a `write_condition`, and a second with plain upserts. A copied row is then marked as sold, with no new version. The switch passes, and the row is on sale again.
If the first change used plain upserts too, the edit is kept.
That breaks [the guide's rule](../../docs/guide/aliases.md#what-the-switch-checks) that every field is then compared.

## Cause

`sameFields` falls back on the old collection's `VersionField`, which is left from the first change.

## Fix

The old collection's field counts only if the new one forwards to it too, as for a switch back. Setting a new successor clears that one's field, unless it resumes forwarding after a restore.

## Tests

`test_second_change_of_model_with_plain_copies_compares_every_field`. Also `TestWhichCopiesDiffer`.

## Cost

If copies change other fields on purpose, and the property is dropped and set again, the switch is refused until one more copy has had a condition.
