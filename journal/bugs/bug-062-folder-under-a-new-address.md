# Bug 62: a folder that was restarted under a new address never rejoined

State: fixed

Found by: the independent review of 624ed7e.

## How it showed

A stream node came back with its folder and another `--addr`. It never caught up, while `tidewater status` exited with 0.

## Cause

A replica kept the identity in its log, which its peers know only at the old address.

## Fix

A folder records its node's address, as part of [bug 1](bug-001-folder-and-store-of-different-clusters.md)'s fix. If it holds logs, a node at another address refuses to start, and says which
`--addr` to use or how to join as a new node. For a folder of 624ed7e the address comes from the logs' rosters. Logs still cannot move to a new address.

## Tests

`TestAFolderStartsOnlyWithItsOwnStoreAndAddress`, `test_stream_node_restarted_under_a_new_address`,
`test_every_stream_node_restarted_under_a_new_address` and `test_lone_node_restarted_under_a_new_address`.

## Cost

Such a node exits until an operator acts.

## Review

See the [independent review](../reviews/review-of-the-store.md) for what it tried, found and changed.
