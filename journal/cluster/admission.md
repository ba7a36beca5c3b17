# One owner for admission

## The problem

A search could be refused in six places, in three packages. Each limit had been added for one failure, with arithmetic and names of its own, and
no page said how they fitted together. No test could find that, because each limit worked.

## What we did

[Package admission](../../internal/cluster/admission/admission.go) now holds every limit that can refuse a read. Its comment ranks the work, and names one mechanism for each resource that can run out.

| Before | Now |
|---|---|
| The API's limit on reads, its rationing of inserts and its pacing of bulk inserts | `Limiter`, moved and renamed |
| The API's memory budgets | `Budget`, moved |
| The gateway's gate, its two semaphores, and the query node's classes, each a semaphore beside a map of waiters | One queue implementation, with a policy for each class. The old ones are deleted |
| The bounds on a query node's inbox | `InboxSize` and `CheckInboxWait`. The inbox is still a channel, so a search needs one hand-off |

No limit changed. A search that waits for a slot now leaves the queue when its caller does, or when its second is up. Before, it left only when another search arrived or ended.

## What we did not do

We considered one limit in place of the three mechanisms, and did not build it. They answer different signals. [Overload](overload.md) shows that the gateway's queue alone answered 411 of 16,000 queries a second,
because it stands behind decoding. The limiter alone cannot see saturated query nodes, since a search that waits for them uses no processor. Neither sees memory that a stalled client holds.
So a search can still be refused at several points, but one policy now defines them.

## Checks

The scenarios `flood`, `back-pressure` and `delete-lag`, and the security and model tests, passed unchanged. Three nodes of two cores that were offered 14,000 queries/s, over twice their capacity,
answered 5,991 a second before this change and [the priorities](priorities.md), and 6,110 after both. The deletes' p99 was 193 and 208 ms. Each is one run of 15 s. We did not measure four times the capacity.

## As built at cluster version 38

These details were in the operator's manual, which now keeps only what an operator acts on.

### What one caller can take

No caller, with any token or none, should be able to end a process or hold up the others' deletes and
searches. There is nothing to set. [compatibility.md](../../docs/compatibility.md#limits) has the limits on a single request.

**Connections.** A connection is anonymous until it has shown a valid token. When a port is full, it closes its
oldest anonymous connection for a new one, once that has had 250 ms. For a newly authenticated one, it closes the least recently
used connection of the token that has most.

| Port | Anonymous | Authenticated |
|---|---|---|
| The API | 1,024 | 8,192 |
| Status | 256 | 512 |
| etcd's clients | 1,024 | 65,536 |
| etcd's members | 128 | 1,024 |
| Between nodes | 1,024, for 2 s each | No limit |

A port computes one TLS handshake at a time for every four cores, and at least one. Beyond their first 24 KiB, its anonymous connections share 4 MB a second.
Busy connections take turns of a few calls each, so a call on a quiet one waits only for a round of those. A gRPC client that waits for its replies does not count as busy. The status port serves 100 requests
a second for metrics, 50 for the console's overview, 10 for its charts, and 200 each for `/members` and the rest of the console; others wait.

An anonymous gRPC connection is served one call at a time. One that has shown a token may have 256 calls that are charged to no
budget, such as refusals that it has not read, or reset calls whose handlers have yet to end, or just one while all connections together have 2,048. The gateway reads no more from a
connection that is at its limit, and closes it after 20 s.

Anonymous connections also share a rate, once each has had a small allowance: about 2,000 calls or HTTP requests a second on
the API or the status port, or 20,000 short HTTP/2 frames. Connections with a token share another for frames that belong to no
served call, for headers beyond a call's first 64, for calls that have no request or are reset before it is read, and for new calls while
thousands of replies wait for clients to read their sockets. A connection that is over its share waits, and is not closed.

**Memory.** A gateway charges each call to a budget: 16 KiB, the buffer of its request, and an estimate of what
decoding and parsing add. The buffer grows as bytes arrive, to at most four times those; a length that is merely announced costs nothing.
The process can use two or three times what is charged, in copies and garbage, and about five times for filters with megabytes of values.

| Budget | MiB |
|---|---|
| Deletes by key | 288 |
| Deletes by filter, once parsed | 288 |
| Inserts and upserts | 288 |
| Searches and gets | 288 |
| Scans, counts, exact searches and costly filters, once parsed | 288 |
| All other calls | 96 |
| Results, and replies over 16 KiB until the client has read them | 1,056 |
| Smaller replies until they are read: to reads, to writes, and to strangers | 128, 128 and 4 |

The last 32 MiB of a budget are only for calls that take at most 1 MiB. A reply cannot be refused, so replies can overfill
their budgets, but large ones still leave those 32 MiB. Each token's small calls may also hold 8 MiB of a budget that is full. When a budget is full, calls that are waiting
for their clients are evicted, beginning with the one that has gone longest without progress. An evicted request gets
code 8, which [some clients retry](../../docs/operate/quotas.md#quotas). An evicted reply to a gRPC read fails that call alone, with `RESOURCE_EXHAUSTED`.
Any other closes its connection, so the outcome of a write on it is unknown.
A new call is refused, also with code 8, only if eviction cannot make room.

**Processor time.** A read stops on the gateway and on every query node when its caller cancels it, disconnects or
reaches its deadline. On a query node, ordinary searches have a worker for each core. Reads that take more than a few
milliseconds share half as many slots, where batches, long lists and filters with more than about five `like` or JSON terms give way to
the rest. Reads that take over 200 ms, and filters with hundreds of terms, share another half. Approximate searches have two such sets of slots to themselves,
so they never wait for exact searches or scans. Each queue holds 512 reads, for 20 s at most.

A node in any of these states says so in `tidewater status`: `too_many_connections`, `api_memory_full`,
`api_calls_stalled` or `reads_backed_up`. The [alerts](../../docs/alerts.yml) cover them too. The port between nodes and that between etcd's members
do not report that they are full.

**What is not limited.**

- Users and collections can have [quotas](../../docs/operate/quotas.md), and tokens cannot. A flood of ordinary calls is [overload](../../docs/operate/disks-and-overload.md#past-saturation). A saturated gateway still lets in each caller's
  share of reads, but clients with the same token share one fate, and so does everybody in the query nodes' queues and the logs' backlogs. Reads of over 200 ms wait behind
  each other, whoever sent them. A flood that kept three cores busy [slowed other calls by about a second](../reviews/review-of-security.md) in an earlier build.
- Collections take turns at a query node's requests to the object store, but the callers of one collection share a queue. While the store is saturated,
  one's reads of [vectors that are only there](../../docs/operate/disks-and-overload.md#vectors-of-large-collections) can cause another's to fail.
- A gRPC connection counts as its first token's. The operators' commands are charged to no budget. Nor are the console's searches, which run four at a time.
- Large replies that are read slowly, at 1 MiB a second or more, keep their memory. Other results of over 1 MiB can be refused meanwhile.
  But a token whose replies hold over half of that budget loses them to other tokens' results.
- A flood of new connections delays other new connections, those between nodes too, and can take a quarter of a node's cores, or one, on each port.
- Nothing limits how small the TLS records of a gRPC caller with a token may be.
