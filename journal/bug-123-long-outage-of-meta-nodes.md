# Bug 123: counts, queries and deletes by filter time out after minutes without the meta nodes

State: open

## How it showed

In the [promise check](promise-checks.md), `long-no-meta` 615708 at 624ed7e, on two cores, every meta node was down for 320 s. The median
count took 0.01 s at first, 0.18 s after two minutes, and over 8 s after 220 s. In all, 534 calls timed out or waited, nearly all of them
counts, queries and deletes by filter. The whole run wrote only 56,000 rows and deleted 41,000 keys. P58 says that queries and writes go on.

It still shows at 62e392d, after bugs 53 and 54 were fixed. In `long-no-meta` 977761, also on two cores, the median count took 0.04 s after
two minutes and over 8 s after 200 s, and 1,340 calls failed or waited. No answer was wrong. A long outage of the object store
also stops sealing, and has the same effect: in `long-outage` 570048 at 02caadb, 1,777 calls failed or waited, from 195 s into the outage.

## Cause

Nothing is sealed without a coordinator, and a count or a scan visits every unsealed row, including those that have been overwritten or
deleted. `reading.scan` in [growing/read.go](../internal/growing/read.go) looks each one up in the history of its key. So the cost of a
call grows with the length of the outage, and not with the number of live rows, until a steady rate of calls saturates the gateway.

With 10,000 live rows that had each been upserted a hundred times, one count took 121 ms, and the gateway used 109 ms of processor time for it.
In the promise check, searches slowed too, from 0.01 s to 0.6 s. That run was not profiled. The review's run, on five cores, held.

`long-outage` held once at 624ed7e, so the two builds were compared, once each on the same two cores, beside 12,000 small unsealed writes. A count took
16.7 ms at 624ed7e and 12.8 ms at 273545b, and a query with a limit took 11.4 and 10.5 ms. So these calls have not become costlier.

## Fix

None has been tried. A mirror could keep a running count of live rows, and mark overwritten rows so that a scan skips them.

## Tests

`test_counts_go_on_after_many_upserts_without_the_meta_nodes` is expected to fail. All of its 1,000 counts are answered with the meta node up,
and none with it down. The original case is `taskset -c 0,1 make promises PROFILE=long-no-meta SEED=615708`, which takes seven minutes.

## Cost

None yet.
