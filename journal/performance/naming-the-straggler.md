# Making a slow call name what it waited for

## The problem

[The last full run](full-load-with-headroom.md) missed its p99 and could not say why. The log of slow queries had a stage and no node, had no writes, and kept ten entries a second of thousands.
A script guessed the node from which machine had stalled at the time. In [the rehearsal](plan-for-the-full-load.md#what-was-rehearsed) it found a paused leader and missed one that was cut off.

## The options

| Option | Verdict |
|---|---|
| Spans from every node, joined by a trace ID | Not built. The slow calls are known only once they have ended, so every node would record every call |
| A histogram for each stage | Not built. Percentiles do not add up: the slowest 1% of snapshots and of searches are different calls |
| **One histogram of whole calls, each bucket divided by stage** | Chosen. The stages of the typical call and of the slowest 1% then both add up. It takes about ten atomic additions a call |
| **The gateway notes who answered last** | Chosen. It already knows, for query nodes, barriers and writes |
| **A query node says how long it queued and worked** | Chosen, at about eight bytes a reply. It is the only change to a message |
| A leader says how long a delete waited for the read replicas | Not built. The gateway's own feed shows when the delete committed, near enough. So the log does not name the read replica that was late |

`BenchmarkObserve` gives 0.2 µs for a call that is not kept, in one run on busy cores, against about 1 ms of a gateway's time for a search. We did not time the whole path against the old build.

## Two mistakes

**We first timed the barrier, and not the query.** That needed one record for all the queries that a barrier served. In the rehearsal, a read that had waited 500 ms for a paused leader then showed 498 ms of waiting for its probe to leave, and named a healthy shard.
The barrier that served it had begun only once there was a new leader. Each waiting query now notes its own three moments.

**We first put the whole of any hedged round under "hedged".** A round is hedged after 20 ms, so the slow ones, which were the point, lost their breakdown. Now only a round that the backups won does.

## What it cannot tell

- "Network" is the round trip less the query node's own account. It includes both ends' batching, and any wait for a core before the node has read the request.
- A stalled gateway lengthens whatever stage it is in, and so blames an innocent node. [`slowest.py`](../../scripts/large-run/slowest.py) therefore shows both machines.
- After an election, the node that is named is the new leader.

[Its first use](where-the-time-goes.md) found a leader that held up three quarters of the slow inserts, and four query nodes that were short of disk.
