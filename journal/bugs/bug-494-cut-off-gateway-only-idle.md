# Bug 494: A cut-off gateway with only idle collections stays ready, and commands find no gateway without etcd

State: fixed

Found by: an independent reading of the project's records (K25). Its third part is [bug 702](bug-702-iterator-of-a-paused-only-gateway.md).

## How it showed

- A gateway that was cut off said that it was ready until its next call, if all its collections were idle.
- A node that was no gateway restarted while etcd was down. `tidewater ban` at that node said "there is no live gateway among 1 nodes".

## Cause

An idle collection sends nothing, and only a collection that was down had others woken ([327](bug-327-idle-collection-keeps-a-gateway-ready.md)). A node's list of members came only from etcd.

## Fix

A gateway that has lost etcd, or has been unable to reach some peer for 6 s, [wakes](../../internal/cluster/serving/ready.go) a few idle collections unless one is following its logs already.
A node with no list [borrows one](../../internal/cluster/node.go) from the stream nodes in the catalog, and uses it only to answer `/members`.

A gateway that loses only the stream nodes still finds out from its next call. If every stream node has restarted too, none has a list, and `--node` must be a gateway.

## Tests

`TestAGatewayWithNoCallsNoticesThatItIsCutOff` and `test_ban_at_another_node_that_has_not_reached_etcd`.

## Cost

While etcd is down, each gateway keeps a few collections awake.
