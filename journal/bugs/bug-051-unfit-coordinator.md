# Bug 51: a coordinator that could not do its job kept office

State: fixed

Found by: the independent review of 624ed7e.

## How it showed

A coordinator that alone had lost the store, or its links to the index nodes, stayed elected. Nothing was sealed, and inserts stopped.

## Cause

The election tests only the link to etcd. The coordinator resigned only when most zones' query nodes were silent.

## Fix

When a seal has waited 3 s, the coordinator [tests](../../internal/role/coordinator/health.go) whether it can write, read and delete a small file in a
second each, and reach a node of each role. If it fails three times in a row while another meta node passes, it resigns. When all fail,
as in an outage of the store, it stays, and reports `sealing_stalled`.

## Tests

`TestACoordinatorThatCannotDoItsJobResigns`. The review's cases are `test_inserts_go_on_when_one_node_loses_the_store[coordinator]` and
`test_inserts_resume_when_the_coordinator_cannot_reach_the_index_nodes`.

## Cost

Two new calls (protocol version 29), and a few small requests a second while a seal is late. The change of coordinator takes about 5 to 10 s
by these timers, so a heavy load can still fill the backlog meanwhile. Speed was not measured.

## Review

See the [independent review](../reviews/review-of-progress.md) of these fixes.
