# Where replicas and regions go after a fault

The [full load](../performance/full-load.md#10-replicas-piled-up) showed two things that a fault left behind, and we knew of a third. The fault suite missed all three because
it asked only whether answers were right and whether service resumed, and never where the work was afterwards.

## Replicas piled up

After a power cut of 20 s, three stream nodes carried all twelve log replicas for good. The planner that replaces dead replicas now also
[moves one](../../internal/role/coordinator/planner/replicas.go) from a node that has at least two more than another. It waits until the live nodes have not changed, and every log's voters have
matched the catalog, for 30 s. A node that keeps restarting therefore gets nothing, and only one move is under way at a time. We considered giving a node back
exactly the replicas that it had, but that needs a record which a new coordinator would lack, and does nothing for a machine that is added.

In `replicas-even-out` the three moves took 93 s, and no service paused for more than 0.06 s.

## Regions moved away and back

A query node that was cut off for 10 s lost its regions as soon as etcd had dropped it and one call had failed. Moving them away and back
took 50 s, and was the slowest stretch of that run apart from elections.

Waiting longer for every node would have left a dead one's regions with one copy for longer, for nothing: a query node that restarts has lost
its regions in any case. But a dead process refuses connections, while a node that is cut off or paused is silent. The transport now says which it met, and
the planner [waits 9 s](../../internal/role/coordinator/planner/hosts.go) from the first failed call to a silent node. That call takes 4 or 5 s to fail. The planner does not wait if some region has no other working owner.

The first version asked whether another owner had each region loaded, and `brief-and-long-cuts` failed: a pause of 10 s cost a node its regions. An owner that has prepared
a view in which a region is compacted no longer lists it, so any compaction could end the wait. The planner's own test had none under way. It now asks only whether the other owner works.
A region that is compacted during the cut still goes to nodes that answer.

The price is that a machine which loses power is silent too, so its regions have one copy for about 9 s more than they did, and the logs are not trimmed meanwhile.
Pauses and cuts of 8 to 15 s in the older scenarios no longer reach, or only just reach, the point at which a query node is given up. `brief-and-long-cuts` holds them for 20 s.

## A node that reaches only the coordinator

A stream node that was cut off from its peers stayed in etcd, so its replicas were never replaced, and its shards ran with no failure to spare.
Leaders now tell the coordinator which members do not answer their [pings](slow-nodes.md). A node that answers the coordinator, leads nothing and is reached by no leader
counts as dead after four surveys. Once it holds no replica nobody pings it, so it is tried again after five minutes. That costs little, since an old voter leaves only when its successor can vote.

A node of any role also lists, in its status, the live nodes to which it has failed to connect for 6 s. A query node that the gateways cannot reach is reported in that way
and searches go round it, but it keeps its regions.
