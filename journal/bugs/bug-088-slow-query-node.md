# Bug 88: beside one slow query node, most counts, limit queries and deletes by filter take 0.2 s

State: fixed

Found by: the independent review of 624ed7e.

## How it showed

Beside one slow query node, most counts, limit queries and deletes by filter take 0.2 s. It broke P56 of [the
promises](../../test/promises/promises.md).

## Cause

A gateway passed over a late node for 30 to 500 ms, and then let real reads try it again. A search that did so was hedged after 20 ms.
A count or a scan is hedged only after 250 ms, since it may rightly be long, so it paid the slow node's whole delay.

## Fix

After a late reply or a lost hedge, the gateway pings that node (`fanout/slowlink.go`). While the mean ping takes over half the hedge delay,
usually 10 ms, the node is asked only about regions that have no better copy. Pings, and not reads, find out when it has recovered.
The hedge delay rises when most calls are slow, so a gateway that is itself slow blames nobody.

A node whose link is quick but whose reads are slow is not found in this way. That was [bug 151](bug-151-query-node-with-slow-reads.md).

## Tests

`test_slow_query_node_costs_no_more_than_a_dead_one` and `TestANodeIsPassedOverForAsLongAsItsLinkIsSlow`.

## Cost

A gateway measures at most 16 links at once, each for at least 2 s, with 20 to 100 pings a second on a connection of its own. The processor time was not measured.
The reads that are sent before the first pings return still wait for the slow node.

## Review

See [the independent review](../reviews/review-of-bounds.md).
