# Bug 136: under IP, tiny rows that are already stored are not found

State: open

## How it showed

8,000 rows with a norm of 1e-25 were written under COSINE, and the index was then changed to IP. Recall@10 was 0.01. An exact search found them all.
A restore, or a store written by 624ed7e, can hold such rows too.

## Cause

That of [bug 109](bug-109-tiny-rows.md), whose fix refuses such rows only when they are written under L2 or IP.

## Fix

None has been tried. The clustering, the routing table and the codes would each have to scale a region's rows before they square them.
Until then, write the rows again with a norm of at least 1e-18. No real embedding is shorter.

## Tests

`test_recall_of_tiny_rows_after_a_change_to_ip`, which is expected to fail.

## Cost

None.
