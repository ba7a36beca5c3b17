# Bug 406: An import stores an added field's default in place of the file's value

State: open

Found by: an independent test of the operator's tools (O19).

## How it showed, and its likely cause

- Kind: wrong answer (the value is hidden in `$meta`). Promises: P236, P246.
- What happens: (a) `add_collection_field("stock", default 1)` returns while an import with a column `stock` = 7 runs. Rows written *after* that have `stock` 1; exit 0. (b) With no race: an export whose rows have the dynamic field `stock` goes to another collection where `stock` is an added field, and gives 1. If the field had been declared at creation, that import would be refused.
- Cause: (a) `Import.Run` builds every row from the definition that it read at the start, and `admin.Server.write` checks only the dimension. (b) internal/data/record/builder.go `addExtras` excuses such a member for any export, though the file has no column for the field.
- Fix: send the epoch with each batch, and describe again or stop if it has changed; excuse the member only if the export also has that column.

## Fix

None has landed. Any cause or fix above comes from reading the code.

## Tests

`test_O19_import_fills_a_field_that_was_added_before_the_row_is_written`, expected to fail.
