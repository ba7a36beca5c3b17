# Bug 817: A second change of model compares only versions, though no copy had a condition

State: open

Found by: an independent test of the core.

## How it showed

A first change of model copies with a `write_condition`, and a second with plain upserts. A copied row is then marked as sold, with no new version. The switch passes, and the row is on sale again.
If the first change used plain upserts too, the edit is kept.
That breaks [the guide's rule](../../docs/guide/aliases.md#what-the-switch-checks) that every field is then compared.

## Likely cause

`sameFields` falls back on the old collection's `VersionField`, which is left from the first change.

## Tests

`test_second_change_of_model_with_plain_copies_compares_every_field`.
