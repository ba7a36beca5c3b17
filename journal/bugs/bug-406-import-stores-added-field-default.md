# Bug 406: An import stores an added field's default in place of the file's value

State: fixed

Found by: an independent test of the operator's tools (O19).

## How it showed, and its cause

- Kind: wrong answer (the value is hidden in `$meta`). Promises: P236, P246.
- What happens: (a) `add_collection_field("stock", default 1)` returns while an import with a column `stock` = 7 runs. Rows written *after* that have `stock` 1; exit 0. (b) With no race: an export whose rows have the dynamic field `stock` goes to another collection where `stock` is an added field, and gives 1. If the field had been declared at creation, that import would be refused.
- Cause: (a) `Import.Run` builds every row from the definition that it read at the start, and `admin.Server.write` checks only the dimension. (b) internal/data/record/builder.go `addExtras` excuses such a member for any export, though the file has no column for the field.

## Fix

(a) Each batch carries the definition that it was built for. When a leader refuses it, the command describes the collection again and builds the remaining rows anew.
Stopping would have been simpler, but then any new partition or property would end an import, and `--skip` could not resume it: its checksum covers rows as they were built.
The rebuilt batch keeps the time of its first attempt, so it cannot undo a delete that came in between.

(b) Such a member is excused only if the export also has the field's column, or is of this collection or its original. Otherwise the import is refused, as it is for a declared field.

## Tests

`test_O19_import_fills_a_field_that_was_added_before_the_row_is_written`.

## Cost

After a change, the command reads the files from their start again, without writing the rows that are done.
