# Bug 775: a delete by `a != 2` silently removes rows that lack `a`, which Milvus keeps

State: fixed

Found by: an independent test of [the differences from Milvus](../testing/milvus-differences.md).

## How it showed

Of rows with `a` = 2, `a` = 3 and no `a`, the delete removed the last two and reported success. So did `a not in [2]` and `a + 1 != 3`.
Negated comparisons, `like` and `json_contains` also remove the row with no `a`, and those in which it is null or of another type. Dynamic fields and JSON paths behave alike.
Milvus 2.6.22's own tests require that a negated comparison passes no such row, and its delete removes what a query by the filter finds.

The rule for filters is documented, so no written promise is broken. But a job that is moved from Milvus loses listings, and only the count shows it.

## Cause

A missing member was unequal to everything, as in Milvus up to 2.6.19. The check of spelling refused the delete only if no row at all had the member.

## Fix

From cluster version 36 such a comparison is unknown, in reads and deletes. Stored filters keep their meaning. See [the design](../api/json-unknown.md).

## Tests

`test_negated_delete_of_a_row_without_the_member`, `test_negations_pass_only_members_of_their_type`, `TestAComparisonWithAMissingOrMistypedMemberIsUnknown`, and the random filters of the package and of the fuzzer.

## Cost

A program that relied on the old rule must add `or a is null`.
