# Bug 775: a delete by `a != 2` silently removes rows that lack `a`, which Milvus keeps

State: open

Found by: an independent test of [the differences from Milvus](../testing/milvus-differences.md).

## How it showed

Of rows with `a` = 2, `a` = 3 and no `a`, the delete removed the last two and reported success. So did `a not in [2]` and `a + 1 != 3`.
Negated comparisons, `like` and `json_contains` also remove the row with no `a`, and those in which it is null or of another type. Dynamic fields and JSON paths behave alike.
Milvus 2.6.22's own tests require that a negated comparison passes no such row, and its delete removes what a query by the filter finds.

The rule for filters is documented, so no written promise is broken. But a job that is moved from Milvus loses listings, and only the count shows it.

## Likely cause

A missing member is unequal to everything. The check in internal/api/milvus/misspelt.go refuses the delete only if no row at all has the member.
[Its design](../api/misspelt-fields.md) assumes that Milvus has the same rule, which 2.6.22 does not.

A fix could make the comparison unknown, or refuse a delete in which any row passes only through such a member, unless by `is null` or `not exists`.
Either changes the end of `test_delete_by_a_misspelt_field`, which requires that `status != "live"` removes a row with no status.

## Tests

`test_negated_delete_of_a_row_without_the_member`, which is expected to fail. In its control: the third row has `a` = 2.
