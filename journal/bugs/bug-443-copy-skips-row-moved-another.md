# Bug 443: A copy skips a row that has moved to another partition

State: fixed

Found by: an independent test of a marketplace's work (M3).

## How it showed, and its cause

- What: version 2 moves a listing from `drafts` to `live`, and is copied by that partition's name. It is skipped silently. After the switch the listing has
  version 1 and the old price, and `live` is empty.
- Promises: P127, P132, P125. Trigger: plain use.
- Repeats: 5 of 5. Control 5 of 5.
- Cause: api/milvus/edit.go editOf adds a Require op, and data/schema/edit.go Apply takes another partition's row as TakenDown. partial-updates.md says so; aliases.md overlooks it.

## Fix

A copy replaces the row in any partition, and one that names none takes its original's. The switch compares partitions. See [the design](../api/change-of-model.md), which has its costs and limits.

## Tests

`test_M3_change_of_model_after_a_move_to_another_partition` and `test_the_example_in_the_guide`.
