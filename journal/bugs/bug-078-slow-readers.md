# Bug 78: slow readers used up the reserve for small results

State: fixed

Found by: the independent review of 624ed7e.

## How it showed

A read token made 19 gets whose replies repeated 60 MB of field names, and read each at 2.5 MB a second. Meanwhile another token's
searches for 100 rows were refused for lack of memory.

## Cause

The names were not charged as results, so each get was admitted as a small one. A reply cannot be refused, so the replies then
overfilled the budget, reserve and all. They kept making progress, and so were never evicted.

## Fix

A search or a query is charged for the names of its output fields before it reads a row. And however far large replies overfill a
[budget](../../internal/cluster/admission/budget.go), small calls have 32 MiB beyond them.

Slow readers can still keep out other large results. [security.md](../../docs/security.md) says so.

## Tests

`test_slow_readers_block_no_small_search`, `TestFieldNamesAreChargedBeforeTheRead` and `TestLargeRepliesLeaveTheReserve`.

## Cost

A budget that replies have overfilled can hold 32 MiB more. Speed was not measured.

## Review

See [the review of security](../reviews/review-of-security.md).
