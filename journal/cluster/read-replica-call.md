# The read replica's call

Partly superseded by [Stateless gateways](stateless-gateways.md), which says how the design from "On the wire" onward was built, and where it changed.

## The problem

Every gateway mirrors every written row, and every delete waits for every gateway. From 2 to 16 gateways, a stream node's traffic grew from 1.0 to 4.3 MB/s, and from 5.0 to 22.9 at 768 dimensions.
With gateways that pause now and then, the delete p99 was 50 ms with 3 and 159 ms with 24 (all measured at ef1d3e8, at 1,200 inserts a second). So gateways cannot be added.
The code that needs the mirrors was spread through the gateway's search, and could not move.

## The options

Who serves the growing rows? The feed's totals are modelled, for 12 and 300 gateways at the brief's rates and 128 dimensions.

| Option | Feed, MB/s | A delete waits for | Drawback |
|---|---|---|---|
| Every gateway | 375; 9,400 | 12; 300 | As above |
| The owners of regions | 62, and all keys to every gateway | 12; 300 | Hundreds of nodes follow the logs |
| Each shard's own replicas | 0 | 3 | A call to every shard for each query, and new protocols for snapshots and leases |
| **A few replicas of all shards** | 94; 187 | 3; 6 | One more round trip, unless the replica is in the same process |

What is the call? None of the losers was built.

| Option | Round trips beyond the query nodes' | Why not |
|---|---|---|
| Get T, search, then mask | 2 | The first is needless unless the query is strong |
| Forward every search whole | 1 | Routing and fan-out land on the few machines that deletes wait for |
| Search growing rows beside the query nodes, and mask afterwards | 1, in two calls | The growing search loses the bound that the sealed rows give it |
| One `Finish`, after a one-way hint that starts a barrier | 1 | The replica must remember hints, and expire the lost ones |
| **One `Finish`, which takes either a snapshot or a freshness** | 1 | Chosen |

With the last, a strong search asks for its snapshot while the query nodes work, and hands it back. The replica remembers nothing between calls. That costs one round trip more than a hint would when the barrier outlasts the search.

## The call

    Finish(Request{At, Freshness, View, Reads}) → Reply{At, Time, Epoch, Outcomes}
    Read{Request, Sealed, Asked, ByCell, Cells, Through, Slow} → Outcome{Result, More, Next, Duplicates, Token, Err}

[finish.go](../../internal/cluster/readreplica/finish.go) documents each field. The reads of a request share one view and one snapshot, so a batch pays once for the lease check, the check against trimming and the epoch.
The branches of a hybrid search need exactly that too. Only the lack of a snapshot fails a whole request. Today's gateway sends batches of one.

- `growing.Segment` was not split into keys and rows. The mask and the rows stay on one node, so nothing needs one without the other.
- Strong searches had a "head start", a copy of the first round that ran before the snapshot. Now every lone search starts before its snapshot, and that code is gone. It holds its view while it waits, so it rarely has to search twice.
- A search gives up its slot for the query nodes before it calls the replica. A second round therefore runs without one, as a strong search's always did.
- The gateway makes two allocations fewer for a search. See [the collector](../search/collector.md) for the times.

## On the wire

Two methods, on the fast lane. A message holds any number of requests, and each is answered when it is ready, so a strong one never delays a bounded one.

| Method | Request | Reply |
|---|---|---|
| `Snapshot` | Collection, `Freshness` | Ticket |
| `Finish` | Collection, timeout, and `Request`, with a ticket for `At` | `Reply`, with a ticket for `At` |

A ticket is `{Holder, Time, Age}`: a `shardclient.Snapshot` without its pointers to the mirrors. `Holder` is the random number under which the follower holds its leases. The replica refuses a ticket of any other holder with `NotServed`,
and otherwise puts its current mirrors back. Everything else in the call is plain data already.

- The gateway sends hits without their attributes and vectors. An outcome names a sealed hit by its position, and carries only growing hits whole. That is about 1.5 KB out and 0.2 KB back for ten rows of 128 dimensions and 130 cells (estimated).
- Different clients' reads share a request if they have the same view and need no wait: levels other than Strong, with tokens at or below the last `Reply.Time` from that replica. The request takes the strictest freshness among them. Strong reads share a ticket if they arrived before it was asked for.
- The gateway checks the staleness bound itself: `Age`, plus its own time since it *sent* the call that gave the ticket. That overstates the age, and needs no common clock. If it is over, the read is repeated as Strong, as today.
- The gateway holds an interface with these two methods. A replica in the same process is the `*Replica` itself, and nothing is encoded.

`Mask`, `Exclude` and `Read.Through` need the mirrors, and never travel. So counts, gets, scans, exact searches, iterators, and a search that reaches its third round are forwarded whole, in a third method, `Read`, whose body is `gateway.Query`.
The replica's node runs today's read path for those. Its rounds and its recall sampler are in `cluster/reader`. The held views, the pins and the key directory must follow them out of `role/gateway`, since no role imports another.

## The races

| Race | Why it is safe |
|---|---|
| A delete is acknowledged, and then a query is sent | Its call reaches the replica later still. By then the replica has applied the delete, or has lost its lease and must wait for a barrier |
| The replica pauses after its lease check | The check came after the query arrived. A delete that is acknowledged during the pause is concurrent with the query |
| A ticket is used again, for a second round | It was given after the query arrived, and mirrors only gain changes. **A ticket must never serve a query that arrived after it was asked for.** Plant that bug |
| The replica restarts between rounds | It has a new holder and refuses the ticket. Its new mirrors might be gapless through T and still lack a later delete that was already acknowledged |
| The mirrors are trimmed past F, or replaced after a gap in the feed | Either raises a floor. `Finish` checks the floors after its last use of the mirrors |
| The view is newer than T | The view is then the snapshot, and `Reply.Time` says so. Later deletes still hide rows |
| The replica lacks the view | A read by cell fails with `NotServed`. Replicas announce the views that they hold, and a gateway takes the newest that both have |
| A rival or undone view | A view is named by its stamp. An undone view restarts the follower, and so changes the holder |
| A slow `Finish` is hedged | Sealed results do not depend on T, so the same reads go to another replica, without the ticket. A Strong one then waits for a barrier there. The gateway takes one reply whole. If earlier requests of the same client call were finished elsewhere, it repeats them |
| The collection is dropped or altered | `Reply.Epoch` is read after the snapshot. A gateway discards an answer whose epoch is above its definition's |
| A session moves between replicas | Its token is the greatest `Outcome.Token`, and no snapshot is given below a token |

A gateway without leases can no longer trust its cached definition for a call that does not read, such as describing a collection. `Gateway.Describe` must ask a replica for a Bounded `Snapshot`, whose reply also carries the epoch.

## The order of work

| Step | Owns | After |
|---|---|---|
| 1. `cluster/reader` already answers from one view, and `cluster/fanout` calls the query nodes. Move the holding of views below the roles too, with no change of behaviour | `gateway/{read,locate,iterator,pins,keep,prefetch}.go`, `heldView` and `keydir` | |
| 2. Messages, tickets and the server. Run a `Host` on chosen stream nodes, and announce them in `meta.Member` | `protocol/finish.go`, `readreplica/{serve,ticket}.go`, `node/roles.go` | |
| 3. The client: choose, batch and hedge. One search becomes a state machine whose events are replies | `cluster/reader`, `readreplica/client.go` | |
| 4. Forward writes, with their retry IDs and ages. Auto IDs and challenges move too, since they read the mirrors or need one home | `gateway/{write,autoid,challenge*}.go`, `readreplica/forward.go` | 2 |
| 5. Forward whole reads, and have gateways without a replica stop following the logs | `gateway/{gateway,restart,ready,catalog,stuck,deletes}.go` | 1, 2 |
| 6. The simulator already answers through `Finish`. Give it replicas apart from its gateways, and script each race above | `lab/sim`, `test/mutants` | 2 |

`force-recover` asks gateways what their mirrors have seen, and must ask the replicas instead. Keep a replica in every gateway as the default until steps 2 to 6 pass, and compare both on the same traffic.
