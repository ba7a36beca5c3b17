# Bug 815: A copy silently loses a field that it leaves out, if the new schema declares that differently

State: open

Found by: an independent test of the core.

## How it showed

A copy has only the key, the vector and the version. The new collection has widened a nullable field from Int32 to Int64, or declares a field that was dynamic, or lacks a raise of `max_length` in the old one.
The copy and the switch succeed, and the field is null. With the same field in both, the value stays.
That breaks P28 and [the guide's rule](../../docs/guide/aliases.md#copies) that whatever a copy leaves out comes from its original.

## Likely cause

`completed` takes an original's value only if the types are the same and it fits. Otherwise it neither converts nor refuses, and `sameFields` compares only versions.

## Tests

`test_copy_takes_what_it_leaves_out_from_its_original`.
