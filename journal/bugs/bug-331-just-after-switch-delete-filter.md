# Bug 331: Just after a switch, a delete by filter misses a row that is being copied, or judges its old version

State: fixed

Found by: an independent reading of the project's records (K1).

## How it showed, and its cause

At a model switch, a delete by filter misses a row whose copy is under way. It also judges an edited row by its old version, so it can spare a row that now matches, or delete one that no longer does; the copy is then skipped.

## Fix

No copy is owed when the name moves. The switch pauses the writing of rows, and waits for the last copies. If one does not come, it is refused and names the key. See [the design](../api/change-of-model.md), which has its costs and limits.

## Tests

`test_K1_delete_by_filter_just_after_a_switch`, which now allows that refusal and then switches again, and `TestAChangeOfModelKeepsEveryRow`.
