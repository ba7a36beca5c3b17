# Review of the fixes for outages

An independent review attacked the fixes of bugs [85](../bugs/bug-085-large-collection-without-the-store.md), [86](../bugs/bug-086-vector-cache-does-not-refill.md), [87](../bugs/bug-087-get-with-a-slow-store.md),
[123](../bugs/bug-123-long-outage-of-meta-nodes.md) and [145](../bugs/bug-145-every-gateway-without-the-store.md). It found no wrong answer.

## Found and fixed

**Some reads that had waited for the store timed out with no explanation.** In the [promise check](../testing/promise-checks.md#after-the-fixes-of-bugs-85-to-87-123-and-145) `store` 67721, ten gRPC reads did so.
Each had waited over 6 s, and its deadline fell within 1.2 s after the store came back. The gateway named the store only if a notice had come in the last 0.4 s,
and the read's current round of calls was over a second old. So it never did for a timeout of a second or less, either.

A read now remembers that it has waited, and [ends with that error](../../internal/cluster/fanout/hedge.go) whatever it is doing when a tenth of its timeout, or at most 0.5 s, is left.
`TestAReadWaitsForANodeThatAwaitsTheStore` shows it. On real processes with a hung store, 280 gets with timeouts from 0.5 to 8 s all got the error.
The cost is that last part of the timeout, and two contexts for each read that has a deadline, which was not measured. A notice names no read, so a slow read may be ended in this way because of another one on the same node.

**A cancelled read could go on sending notices.** They stopped only when the read returned. One that was stuck on a local disk would have kept its gateway waiting for that node, on every read with no other owner to ask.
They now end when the read is cancelled. This was found by reading, and `TestACancelledReadSendsNoStoreNotices` shows it.

**The original case.** `store` 67721 was run once more, with the cache at zero, and made 28,122 calls. Of the reads that failed for want of vectors, 333 got an error that names the store, and no gRPC or pymilvus read timed out without one.
Two REST searches did, for the first reason below. One of them was an ordinary filtered search for 100 results, which the check counts as breaking P58 itself. It probably had results too close together to rank without
their vectors. That was not confirmed, and the case was missing from the list in docs/operations.md.

## Limits that remain

- The other two of that run's twelve unexplained timeouts were REST calls. Their client hung up after 8 s and had sent no `Request-Timeout`, so the gateway allowed them the default of 30 s.
  With that header, a REST call gets the error in time. This is not a fault of the server, which cannot know when a client will hang up. In a later run with a store that hung,
  a REST get with no header waited, and after 29.5 s got the error that names the store.
- To give vectors up, a node needs the store, and room for a smaller copy of one region. If something fills the disk at once, the node keeps them until there is room again or it is restarted. That is [bug 193](../bugs/bug-193-vectors-on-a-disk-that-fills-at-once.md).

## What held

| Bug | Attack | Result |
|---|---|---|
| 123 | Counts and exact searches at old snapshots, with later deletes, racing with appends and trims, on changes that fill whole words of the bitmap | They match a map, under the race detector too. This is kept as `TestScansMatchAMapDuringAppendsAndTrims` |
| 85 | 1.1 GB of vectors on a real file system of 5 GiB that the logs shared. Another file left 100 MiB free, then 1,200 MiB, and was then removed | The node went down to its assured 512 MiB of vectors, and had them all again within 6 s. It did not reload in a loop, and old copies left the disk. Inserts were refused while the disk was nearly full; every delete and get succeeded |
| 85 | The tests of full and failed disks in `test/operations` | All four passed |
| 87 | A count, a delete and a search beside the gets that were waiting for a hung store | They took 0.02 s together |
| 145 | With the gateway's store hung, each of three index nodes and the meta node was paused in turn for 9 s | Every count was right, and the gateway let go of its old view |
| 145 | Access, and foreign or older stores, by reading only | Only nodes can make the call. It goes through the serving node's own checked store, which validates names, and a gateway never adopts an older catalog or view |

## The scenario `vectors-in-the-store` on two cores

These are all its runs after the fixes. The first, third and fourth had the seed 6433206895372647025. CI does not run this scenario.

| Build | Cores | Result |
|---|---|---|
| With the fixes | 2 | **Failed** promise 9: bounded queries stopped for 1.44 s during "kill query node for 15 s" |
| With the fixes, run again by their author | 4 | Passed. That does not explain the first run |
| be6a994, for comparison | 2 | **Failed.** The whole machine stalled during "kill index node", and its wall clock jumped by a minute. In the 15 s fault, bounded queries stopped for 0.88 s, and inserts for 1.25 s |
| de6e4ac, beside that run | 2 | **Failed**, with the same stall of the machine. In the 15 s fault, bounded queries stopped for 1.51 s |

The history of the first run shows that the stall began 18 s after the kill, and 3 s after the node had restarted. It was on one gateway, and held up inserts and deletes too, which use no query node.
It began as the backup workload dropped its collections. No call failed, and the gateway logged nothing, so it read no views through other nodes. With a cache of zero, no region is reloaded.

The evidence points to saturated processors. In that run the median call took 0.16 s before any fault. In the last two runs the cores were 96% busy, and be6a994 had stalls of the same kind and size,
up to 1.96 s in other faults. The suite says that one cluster keeps about three cores busy, and promise 9 assumes processor time to spare.
The logs do not show why one gateway fell behind and the other did not, and one run of each build cannot exclude a smaller regression. Nothing in the scenario was changed.
