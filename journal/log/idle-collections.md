# Idle collections

## The problem

Eighty collections of one shard and one row, which nobody was using, took 1.31 cores under `tidewater up` at 91741766: 0.97 on stream nodes and 0.20 on gateways.
Each shard had ten heartbeats and five synced ticks a second, and ten probes from each gateway. A thousand would have needed about 14 cores.

## Options

| Option | Why not |
|---|---|
| Merge the heartbeats and probes between two nodes | The ticks' syncs and each replica's steps remain, and those are over half of the cost |
| Slow every timer of an idle shard tenfold | Leases and the bound of 2 s would lapse anyway, and 1.4 cores would be left |
| Have an idle gateway check in every 30 s | It keeps the shard awake for 3 s each time, which is again a tenth |
| **Stop, and wake on demand** | Chosen. The first call waits for a barrier |

Only the last was built; [the design](../../docs/design/idle-collections.md) describes it. Neither half adds a state that safety depends on.
A gateway that has stopped is like one that was cut off, and a replica that has quiesced is one whose timers are slow.

Three things needed care.

- A log's file goes only at the second trim after its last write, and trims are driven by ticks. A shard that stopped sooner would have kept deleted rows on disk.
  So each follower must agree, and does so only once that file has gone. Counting two trims was [not enough](../bugs/bug-321-quiet-log-keeps-a-deleted-row.md).
- A seal must follow the first write promptly, or a nightly load would fill the backlog. A slower poll would not do, so the coordinator keeps one long call open.
- A replica takes a pause of 2 s for a sign that it may have been fenced. Quiet replicas therefore still step once a second.

## What else was in the way

With the logs quiet, 200 collections still took 0.51 cores. We had expected the polls of views to be most of that. The largest cost was that
every node decoded the whole catalog at each poll, changed or not. Next came a gateway's look at every mirror 20 times a second, and a timer for each replica.

## Result

A thousand collections of one shard and one row then took **0.54 cores** over all thirteen processes, in one run of 15 s on a very busy machine. That just misses the aim of half a core.
Stream nodes took 0.23, meta nodes 0.14 and gateways 0.12. The first search or insert in one took 3 to 5 ms. `TIDEWATER_IDLE_AFTER` was 2 s, so that three cores could create them.
The profile showed a linear search of the catalog and needless readings of the clock, about 0.03 cores together. We removed those, and did not measure again.

What is left is spread over the garbage collector, the sweep of each collection's files once a minute, and loops that visit every collection a few times a second.
Creating the thousand took seven minutes, since every node decodes the whole catalog at each change.

## Tests

`TestIdleCollectionsKeepThePromises` begins the simulator's storms on a cluster that has quiesced, and calls in bursts. It passed 150 seeds.

## As built at cluster version 38

[The design page](../../docs/design/idle-collections.md) has the outline. These are its details and special cases.

A collection in use costs heartbeats, ticks and leases even between its calls. One that nobody has read or written for about two minutes **quiesces**, and then costs almost nothing.

1. A [read replica](../../internal/cluster/shardclient/idle.go) stops following the logs once it has had no call, held no iterator's snapshot and seen no write for 90 s. Its leases run out, and the shards forget it. It still counts as ready.
2. A [shard](../../internal/role/stream/shard/quiesce.go) that nobody has followed for 30 s stops its heartbeats, ticks and election timers. Every replica must first have caught up, and have trimmed every write from its files.
3. The coordinator replaces its polls of the backlog with one call, which the leader answers when it wakes.
4. Nodes poll the views of only a few idle collections at a time. They hear of new views through etcd as usual.

Any call wakes the collection, and waits for one barrier, as a strong query does. That takes a few milliseconds. If the leader has just died, it takes an election, even for a bounded query.
If the shard has lost its majority, the call fails at every level, Eventually too.

A shard also wakes when etcd reports that one of its nodes has died, and stays awake until that node is back or has been replaced.
Every shard is awake after one of its nodes restarts, with or without its disk, so idle shards count towards the limit on shards for each core.
