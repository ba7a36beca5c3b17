# Bug 151: counts and queries with a limit wait 0.25 s for a query node whose reads are slow but whose link is not

State: open

## How it showed

In the promise check's `slow` 390123, at 348d1ec, one query node took 300 ms over each read for 8 s. After the first 3 s, 5 of 33 queries with a limit took 0.25 s,
though every region had another copy. Some counts and a delete by filter did too. That breaks P56 of [the promises](../docs/promises.md). No answer was wrong.

`slow` 579827 and 514392 had failed under the same fault, and were put down to bug 88. Its fix covers only a slow link.

## Cause

After a late reply the gateway [pings the node](../internal/gateway/slowlink.go), and passes over it while the pings are slow. This node answers pings at once, so it is
passed over only briefly, as before that fix. Real reads then try it again, and a count or a scan is hedged only after 250 ms.
This comes from reading the code and from the latencies. No change was tried.

## Fix

None yet. The gateway could probe a late node with a small read, or send a node that has just lost a hedge only reads that are hedged early.

## Tests

`test_counts_pass_over_a_query_node_whose_reads_are_slow`, which is expected to fail. With each of three nodes slow in turn, 65%, 12% and 15% of the calls were over 80 ms, against none before.
