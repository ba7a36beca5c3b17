# Bug 2216: A revocation on a dropped collection stops a grant on the cluster

State: fixed

Found by: an independent test of the last fixes. It came with the fix for bug 2201.

## How it showed

A privilege is revoked on a collection that has been dropped. A plain gRPC call that grants it on the whole cluster is then stopped as a retry.

## Cause

[The synonym](../../internal/api/milvus/grants.go) of a scope that does not exist is that of the whole cluster.

## Fix

A revocation on what does not exist is no longer recorded under the cluster's scope.

It costs nothing.

## Tests

`test_a_revocation_on_a_dropped_collection_does_not_stop_a_wider_grant`, which has a control.

## Cost

None yet.
