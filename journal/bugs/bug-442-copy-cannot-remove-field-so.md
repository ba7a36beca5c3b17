# Bug 442: A copy cannot remove a field, so its old value returns at the switch

State: fixed

Found by: an independent test of a marketplace's work (M2).

## How it showed, and its cause

- What: a seller upserts a listing without `phone`, or without `ends`, and the application passes it to copy(). After the switch the phone number is back,
  under the new version. With ttl_field, the old end stays and the live listing is gone.
- Promises: P127 (test/promises/promises.md: the guide's steps lose no row), P8, P28. Trigger: plain use.
- Repeats: 10 of 10. Control (explicit nulls) 5 of 5.
- Cause: api/milvus/edit.go isEdit and fieldOps make any write_condition a partial update that merges dynamic fields. pymilvus's docstring says the same,
  so the fault is that docs/guide/aliases.md uses it as a replacement. An edit has no way to remove a dynamic field.

## Fix

A copy replaces the whole row. A field that it leaves out is as its original has it. See [the design](../api/change-of-model.md), which has its costs and limits.

## Tests

`test_M2_change_of_model_after_an_upsert_that_leaves_out_a_field` and `test_a_copy_follows_its_original`.
