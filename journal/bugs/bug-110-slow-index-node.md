# Bug 110: one slow index node stopped all inserts

State: fixed

Found by: the independent review of 624ed7e.

## How it showed

At 10,000 rows a second of 768 dimensions, one index node of two became slow. Inserts stopped for 24 s, though the other could carry the load.

## Cause

Seals wait once the regions being compacted have gained 320 MiB, since a seal job must hold all that. A job went to a second node only after
a time that allows for a busy cluster: about 8 s for a seal and up to a minute for a compaction. The backlog lasts 8 s at that rate. A slow node
that beat those times was never avoided, and one that did not was avoided for only 5 s.

## Fix

The bound stays, since it protects the index nodes' memory. Instead, work that holds up the seals is [hedged](../../internal/role/coordinator/planner/straggler.go) after 2 s:
a compaction once half the bound is used, and a seal or seal job once the logs are filling, except in a bulk load. It goes only to a node
whose own jobs are all much younger, so nothing is done twice when every node is busy. A node that keeps being overtaken is avoided for
twice as long each time, up to 40 s.

## Tests

`TestACompactionThatHoldsUpTheSealsIsHedgedOnAnIdleNode`, `TestAStragglerIsNotHedgedOnANodeThatIsAsBusy`, `TestASlowSealIsHedgedBeforeTheLogsFill`,
`TestANodeThatIsSlowEveryTimeIsTriedLessOften`, and `test_inserts_go_on_while_one_index_node_is_slow`.

## Cost

Under heavy writes an idle node may repeat a job that was merely large. Speed was not measured.

## Review

See the [independent review](../reviews/review-of-progress.md) of these fixes.
