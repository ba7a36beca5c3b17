# Bug 1: a start on an empty or foreign store deleted the logs

State: fixed

Found by: the independent review of 624ed7e.

## How it showed

Nodes that started before their store was mounted, or with another cluster's store, deleted all three logs of a shard. A spare with a
foreign folder stalled a healthy shard, and a new cluster on old folders served the old rows.

## Cause

Nothing tied a folder to a cluster. Any node gave an empty store a new ID, and a stream node took a collection's absence from that store's
catalog for a drop. Nothing kept a second process out of a folder either.

## Fix

A node locks its folder, and [compares it with the store](../../internal/node/ownership.go) before it joins anything. The folder's `identity` holds the cluster's ID,
the node's address and the highest catalog version seen. On a mismatch the node exits, and says what to do.

A folder with no identity (new, damaged, or written by 624ed7e) is judged by its contents:

- One that holds logs or has run etcd refuses a store without an ID. Only a meta node may give a store its ID, since a gateway's folder shows nothing.
- Its logs must be of collections that the catalog is new enough to know, with the same founders. A dropped collection's log is no evidence.
- A meta node that has run before must find a generation of etcd that one of its `--meta` founded.
- The identity is written only once the catalog places a log on a node of this cluster. A first start on the wrong store ties nothing to it.

Two limits remain. Without an identity, two clusters with the very same addresses can look alike. And a node with an unused folder
knows that its store is the wrong one only if a meta node is running to tell it.

## Tests

`TestAFolderStartsOnlyWithItsOwnStoreAndAddress`, `TestOnlyAMetaNodeFoundsACluster`, `TestAFolderHasOneUserAtATime` and
`TestAClusterSurvivesAStoreThatIsNotMounted`. On real clusters: `test_logs_survive_a_start_on_an_empty_store`,
`test_logs_survive_a_rolling_restart_with_another_clusters_store`, `test_spare_with_a_folder_from_another_cluster` and `test_new_cluster_on_old_folders`.
By hand, a cluster written by 624ed7e was started on an empty store, a foreign one and its own. The first two got no objects, and every row came back.

## Cost

Every node now has a folder, with one small file that is rewritten at each change of the catalog. Two nodes can no longer share a `--dir`.
Adoption reads the logs once more. A folder without an identity whose only logs are of dropped collections is refused, and must be emptied. Speed was not measured.

## Review

See the [independent review](../reviews/review-of-the-store.md) for what it tried, found and changed.
