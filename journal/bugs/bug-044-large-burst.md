# Bug 44: rows in a very large burst were not found by their own vectors

State: fixed

Found by: the independent review of 624ed7e.

## How it showed

After 50,000 near-identical rows were sealed, a third were found by their own vectors until compaction ended.

## Cause

The rows were in one cell and had the same codes. A search kept at most 16,384 rows that its codes could not tell apart, and dropped the rest unread.

## Fix

That limit no longer applies to a row whose interval includes the distance of the query from itself. It still applies when a burst is seen from
afar, where the rows' distances hardly differ.

## Tests

`TestARowInAVeryLargeBurstIsFoundByItsOwnVector`, and `test_row_in_a_large_burst_is_found_by_its_own_vector`.

## Cost

A search from inside a burst reads every row of it that the codes cannot rule out, in the queue for slow reads. Its time and memory grow with
the burst until compaction has divided it. The old limit still applies to fetches from the object store, and to exact copies of the query.

## Review

See the [independent review](../reviews/review-of-the-fixes-to-recall.md).
