# Bug 136: under IP, tiny rows that are already stored are not found

State: fixed

Found by: the independent [review of the fixes to recall](../reviews/review-of-the-fixes-to-recall.md).

## How it showed

8,000 rows with a norm of 1e-25 were written under COSINE, and the index was then changed to IP. Recall@10 was 0.01. An exact search found them all.
A restore, or a store written by 624ed7e, can hold such rows too.

## Cause

That of [bug 109](bug-109-tiny-rows.md), whose fix refuses such rows only when they are written under L2 or IP.

## Fix

The index still cannot rank such rows, but the gateway now [notices](../../internal/cluster/reader/exact.go) when an answer depends on them, and repeats that search as an exact one. No row under 1e-18
scores more than 1e-18 times the query's length, and an ordinary row hardly ever scores so little unless it scores zero. So one such score in the answer is the sign.
That needs no new file format, and holds however the rows came in.

## Tests

`TestOnlyAnAnswerThatReachesTinyRowsIsMadeExact`, `test_recall_of_tiny_rows_after_a_change_to_ip` and `test_recall_of_other_tiny_rows_after_a_change_to_ip`.

## Cost

Such a search reads the original of every tiny row, so it is as slow as a scan of them. Writing the rows again with a norm of at least 1e-18 ends that. The recall metric still describes the
approximate search that came first, so it can understate the recall of these. Other searches under IP sum the query's squares once more. Neither was measured.

## Review

See the [independent review](../reviews/review-of-the-gaps-in-restores.md).
