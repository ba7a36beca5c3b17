# Bug 481: With stateless gateways, one stream node that cannot reach the query nodes fails a third of queries

State: open

Found by: an independent test of the log and the gateways (L7).

## How it showed, and its likely cause

- Kind: other promise. P66, P137.
- From 10 s to 34 s after the cut, 18 of 60 and 17 of 60 queries failed, while both gateways were ready at the end and two replicas were well. 2 of 2 runs.
  Control (same cut, local replicas): 0 of 120. The cut is made with the `link/` failpoints, as the regression tests make theirs.
- Cause: internal/cluster/serving/serve.go. `servePoll` reports Ready from leases and `stuck()` alone, and `watchIsolation` runs only on gateways.
  `answerCall` returns the error as final ("another replica would do no better").
- Fix: report not Ready while the collection is in `unreachableCollections()`, and fail retryable fan-out errors in the transport, so that another replica is asked.

## Fix

None has landed. Any cause or fix above comes from reading the code.

## Tests

`test_L7_queries_go_on_while_one_stream_node_cannot_reach_the_query_nodes`, expected to fail.
