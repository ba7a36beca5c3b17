# Bug 66: the documented rolling restart stopped searches

State: fixed

Found by: the independent review of 624ed7e.

## How it showed

Two query nodes were restarted in turn, each once the last was ready. No search was answered for a whole reload.

## Cause

A node that says goodbye loses its regions at once. On its return the views gave it none, so it was ready at once, while the other node
still had the only copies.

## Fix

A query node that has started is [not ready](../../internal/role/query/rejoin.go) while another node has the only copy of some region. Once ready, it does not
become unready for that reason again. The wait ends if the node is drained, or has been given nothing to load for a minute.

## Tests

`TestARestartedQueryNodeIsNotReadyUntilEveryRegionHasTwoCopies` and `test_rolling_restart_of_loaded_query_nodes`.

## Cost

A rolling restart takes as long as the reloads do, and a gateway in the same process is unready meanwhile. `Share` gains a field (protocol version 29).

## Review

See the [independent review](../reviews/review-of-progress.md) of these fixes.
