# Bug 2094: Dropping a field's fixed property falsified its description

State: fixed

Found by: an independent test of a marketplace's use (M12).

## How it showed

`AlterCollectionField` with `delete_keys` of `dim` or `analyzer_params` succeeded. The field worked as before, but was described without it.

## Cause

Only the keys that were set were checked.

## Fix

[One test](../../internal/api/milvus/fields.go) now covers both setting and dropping.

## Tests

`TestAFixedPropertyOfAFieldCannotBeDropped`.

## Cost

None. A description that was already falsified stays so.
