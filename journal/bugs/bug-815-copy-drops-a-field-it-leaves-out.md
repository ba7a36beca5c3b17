# Bug 815: A copy silently loses a field that it leaves out, if the new schema declares that differently

State: fixed

Found by: an independent test of the core.

## How it showed

A copy has only the key, the vector and the version. The new collection has widened a nullable field from Int32 to Int64, or declares a field that was dynamic, or lacks a raise of `max_length` in the old one.
The copy and the switch succeed, and the field is null. With the same field in both, the value stays.
That breaks P28 and [the guide's rule](../../docs/guide/aliases.md#copies) that whatever a copy leaves out comes from its original.

## Cause

`completed` takes an original's value only if the types are the same and it fits. Otherwise it neither converts nor refuses, and `sameFields` compares only versions.

## Fix

`Field.Convert` carries a value between types: numbers, arrays, and JSON or dynamic fields. A copy that leaves out a value that does not fit is refused, and told which field to give.
That goes for dynamic fields that are too long together as well. The switch compares plain copies by the same conversion, where it had skipped any field whose type differed.

## Tests

`test_copy_takes_what_it_leaves_out_from_its_original`. Also `TestConvert` and `TestWhichCopiesDiffer`.

## Cost

A plain copy can no longer change a value along with its type, as from cents to dollars. That takes a `write_condition`.

The first fix kept a stored value that the original had lost, if a partial copy left it out. From cluster version 36 [that copy is refused](../api/row-stamps.md):
see `test_partial_copy_keeps_no_value_that_its_original_has_lost`.
