# Bug 42: near-duplicates were ranked by quantisation noise

State: fixed

Found by: the independent review of 624ed7e.

## How it showed

Under IP, a relisting was found at k = 1 half the time. Under L2, recall@1 among pairs was 0.74 to 0.82.

## Cause

A query node read original vectors only when many rows vied for its last place. The client's cut is earlier than that, so two
near-duplicates on either side of it kept the order of their one-byte codes. Under IP, a sealed row's noisy score could also exceed
the exact score of the growing row that equalled the query.

## Fix

A node cannot know where the cut will fall in its own list, since the gateway merges several. So it settles ties anywhere in the list
([markTies](../../internal/index/rabitq/rerank.go)). For a limit of up to 5 it settles every row, since its rival may be on another node or still growing. For a larger one it settles those
that look like near-duplicates: rows of one cell with equally long residuals. Under IP it also settles any row whose interval includes the
query's product with itself.

For a limit over 5, near-duplicates that are on different nodes, or of which one is still growing, can still be misordered by a query that
equals neither. That costs recall only if the cut falls between them.

## Tests

`TestNearDuplicatesAreRankedRightAtTheClientsCut`, `TestANearDuplicateOfTheQueryScoresBelowItUnderIP`,
`test_relisting_is_found_by_its_own_vector_under_ip` and `test_recall_at_1_when_rows_come_in_pairs`.

## Cost

One read from the node's disk for each tied row, and for each row of a result with a limit of up to 5. Not measured apart from the figures for [bug 41](bug-041-new-market.md).

## Review

See the [independent review](../reviews/review-of-the-fixes-to-recall.md).
