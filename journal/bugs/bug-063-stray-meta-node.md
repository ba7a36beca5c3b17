# Bug 63: a meta node never rejoined after a stray node had used the store

State: fixed

Found by: the independent review of 624ed7e.

## How it showed

Somebody ran a node with the cluster's `--store` and no `--meta` for a few seconds. A meta node that restarted afterwards never became ready.

## Cause

The stray node founded a generation of etcd in the store. The restarted member took its peers' generation for superseded, and would not join it.

## Fix

Only a generation that [one of the members founded](../../internal/cluster/meta/generations.go) supersedes another. Each record already named its founder. The stray node itself is refused
while the last founder is running. Otherwise it looks the same as a cluster that is being rebuilt on new machines.

## Tests

`TestAStrayNodesGenerationSupersedesNothing` and `test_meta_node_rejoins_after_a_stray_node_used_the_store`.

## Cost

A seeking member reads one more record for each stray generation at the ledger's end. No format changes.

## Review

See the [independent review](../reviews/review-of-the-store.md) for what it tried, found and changed.
