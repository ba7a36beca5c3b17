# Retries, delayed requests and takedowns

This describes the guard up to 624ed7e. [What clients send](../api/what-clients-send.md) describes the one that replaced it.

## The problems, and why the tests missed them

Tests with real SDKs behind a relay showed five ways to undo an acknowledged write.

| What happened | Cause | Why no test saw it |
|---|---|---|
| A pymilvus retry brought a row back | It renews its send time, which was all that we looked at | We knew. A test asserted that the row came back |
| A Node retry did too, though the docs said that it could not | The send time had to precede the delete by 250 ms | Our imitation of Node waited a second before its delete |
| A gateway that woke from a pause applied inserts whose clients had given up | REST has no send time, and deletes were remembered for 30 s | The one test used our own client, whose retry IDs made it safe |
| A retried delete erased a later insert | Nothing guarded deletes | No client in the suite resent a delete without an ID |
| Three million deletes made every election start another | A new leader built a map of 30 s of deleted keys on the Raft goroutine | No scenario deleted in bulk before a failover |

A sixth was an outage. When two clocks jumped a day ahead for one second, the log's time stayed a day ahead, and every
retry ID looked expired. The `clocks` scenario moved one node by an hour, or all by 10 s, which is less than an ID's life.

## What the SDKs send

This is from the source of pymilvus 3.0.5, the Node SDK 3.0.6 and the Go SDK 2.6.2.

| | pymilvus | Node | Go |
|---|---|---|---|
| Sleeps | 10 ms, tripling to 3 s | 20, 40 and 80 ms | 180 ms, tripling |
| Gives up after | its timeout, or 75 retries | 4 attempts of 15 s | 6 attempts |
| Send time | renewed | kept | renewed |
| Identifier | renewed by `MilvusClient`, kept by the ORM | kept | kept |
| Marks a retry | no | no | `x-retry-attempty` |
| Retries a rate limit | yes, in the same backoff sequence | no | no |

## The rule

An attempt carries the earliest log time at which its call may have been sent. The leader refuses an insert if one of its
keys was deleted after that, or if it has forgotten the deletes of that time. Deletes and inserts with auto IDs have no such
key, so their fingerprints are recorded beside the tombstones, and a repetition is refused. The rows of an auto-ID insert now all
go to one shard, chosen by the fingerprint, so that a retry meets the record of the first attempt.

A write that has been under way for less than 200 ms is not checked, unless it is a suspected retry or met a pause. Otherwise an
upsert that merely raced a delete would fail. It also means that an ordinary write costs the leader no lookup.

The gateway finds the earliest time from what it has: its measurement of the client's clock, its own pauses, the Go SDK's header,
and for REST the kernel's record of when the connection last sent data. Node's identifier, send time and request make a retry ID.

## Telling a pymilvus retry from a new call

A retry and a script that is run again send the same bytes on equally new connections. We weighed four ways, and built only the last.

- **Refuse any recently seen content.** That refuses someone who really lists the same rows again.
- **Take a client's later calls as proof that it had the reply.** Another thread can make those calls, and a script that exits makes none.
- **Follow each reply with an HTTP/2 PING, and remember the writes whose PING went unanswered.** It needs a wrapper on every
  connection, and receipts in the log. An HTTP/2 proxy answers the PING itself. Above all it cannot see a first attempt that never arrived.
- **Time the SDK's backoff.** It is the only state that pymilvus carries between attempts. Answered with a rate limit, a new call returns
  after 10 ms, and a retry after 30 ms or more. Delay can only make a new call look like a retry, and up to five rounds give it 1.6 s to spare.

The last needs no state outside one gateway, and is used only for a write that conflicts with a recent delete, on a connection under 10 s old.
Its costs are real. It depends on two constants of pymilvus, which `test/sdk` checks by running the SDK. A new call that is tested pays
10 ms and a second upload. A true retry takes 3.6 s to fail. Suspecting every pymilvus write would also cover retries on an old connection,
but would tax every delete-then-insert, and behind a proxy that spreads calls over gateways would refuse it for minutes rather than seconds.

## Bounded tombstones

Every replica keeps 64-bit hashes of deleted keys in at most 12 maps of 56,000, and drops the oldest map whole. An election builds nothing.
A Raft snapshot holds the newest 4,096 and a low-water mark. We did not put them all in the snapshot: the price of forgetting is only that
a late or resent insert is refused when it need not have been.

After 3,000,000 deletes the table took 25.4 MB, and its part of a snapshot 41 KB. Recording a delete of 10 keys took 0.67 µs.
The new scenario `failover-after-bulk-delete` was run once on each version, on four cores. Before, killing the leader stopped inserts for
up to 1.87 s, and killing every node for 8.49 s. Now its run, which shared a table with two other scenarios, showed at most 0.66 s and 0.47 s.
A new leader still indexes the retry IDs, one for each call of the last minute. [The review](../reviews/review-of-retries-and-limits.md) measured that, and widened what is suspected.

## Clocks

The rule compares log times, so those must keep moving, and not much faster than real time.

- The median of the replicas' clocks is now checked against the monotonic clock. A step forward enters the log only after a minute.
- If the log gets ahead all the same, it advances at half speed. It used to stand still, so that nothing in it ever expired.
- Clients' retry IDs expire by the wall clock. Since that can go back, the log keeps the latest expiry that it has forgotten, and refuses any earlier one.

## Wrong guesses

- We rounded the kernel's time for a REST connection upwards by one tick, to spare new requests. The first run of our test then brought
  a row back, whose delete was stamped within that tick. It is now rounded down.
- We measured a client's clock only at the gateway that it connected to. A Node client an hour slow was refused new inserts after it moved
  to the other. The identifier now carries the offset, modulo 15 minutes because pymilvus gives its local time without a zone.
- We assumed that Node waits for Connect. Its first insert can bear no identifier, so the clock is also measured for each connection.
- pymilvus 3.0.2 ignores the Status of an asynchronous delete, and so does not answer the rate limit. 3.0.5 does.

What is still open is listed in [compatibility](../../docs/guide/retries.md#what-cannot-be-told-apart).

## The four rules in full, at cluster version 38

1. **The shard's log decides.** It remembers when each key was deleted or inserted, and a hash of each call. The gateway only says how old a call may be,
   from [what its client sends](../api/what-clients-send.md). No gateway or connection is trusted more than another, and every gRPC call may be a retry unless it shows otherwise.
2. **That record is durable, and goes by key.** A call that nothing dates is checked against all of it, including the deletes and calls of earlier collections of the same name.
   Whatever a shard cannot read leaves a low-water mark, and a call that may be older than the mark is treated as if it conflicted. If the record has
   [a gap](record-of-last-writes.md#what-remains), as for writes from before this version or in another cluster, the gap is filled from the replicas' copies and from the record of deletes that restores use.
   What stays unknown counts against a Go retry if its client connected before the gap ended, unless it is a delete by filter, or of a key with no delete on record. It counts against any other call for an hour at most.
   It does not count against the first takedown of a key if that hour's deletes were all recovered, since those show that the call has not applied.
3. **A call that may be a repeat or late, and would overwrite something newer, is not applied** until it has shown that it is new and that its caller is waiting.
   A retry gets "outcome unknown". "Refused" is said only if no attempt can have applied, or if the request itself is wrong.
4. **Ordinary work goes on.** A new call shows that it is new by itself, with a [second attempt](../../docs/guide/retries.md#without-a-retry-id). A call with no conflict is not held up.
   A call that does conflict, and [cannot make](../../docs/guide/retries.md#new-calls-that-fail) that attempt in time, fails unless it has a retry ID.

## Rare cases

These details were moved here from [the guide](../../docs/guide/retries.md), where they buried its recipe. They describe cluster version 38.

The write then applies at most once. If it names its keys, a retry succeeds. If it has auto IDs, or is a delete by another filter that now matches a row, a retry reports `outcome unknown`.
A different write that bears the same ID is applied as a write of its own.

pymilvus 2.4 sends its last request ID with every later call, so its calls count as [having no ID](../../docs/guide/retries.md#without-a-retry-id). A delete that you repeat applies again, unless its ID is unexpired and you have sent the same gateway another in between.
An insert that is the first write to bear an ID is held to its `EXPIRY` and `MADE`.
An insert that you repeat under the same ID fails if its keys have changed since. Up to pymilvus 2.6.2, `MilvusClient.insert` drops the argument, so use `upsert`.

The metadata `tidewater-retry-id` and `tidewater-retry-expiry` can carry the first two fields instead. Send the first attempt's `client-request-unixmsec` with them.
If an SDK's ID has no `MADE`, its insert of a key that was deleted in the last five minutes still counts as a possible retry.

A shard remembers about a million IDs, Node's included. It then refuses inserts that have one as overload, and slows deletes to 4,000 a second or more, until some expire.
An ID [can apply twice](../bugs/bug-031-expired-retry-id.md) only if most of a shard's clocks go back by over five minutes, and the shard cannot find the call in its record in the object store.

### Without a retry ID

A call *conflicts* if it would do harm as a retry. That is so if it does any of these:

- It inserts a key that was deleted.
- It repeats an earlier write whose rows have changed since, or an insert or upsert of over 25 hours ago.
- It repeats an insert with auto IDs, or a delete by filter.
- It repeats or would undo a drop, a release, a drop of an index or a change to a field.
- It arrives late, and one of its keys has changed meanwhile or it is a delete by filter.

Deletes and calls count for the whole [horizon](../../docs/operations.md), even after the collection is dropped and its name is used again.
A call with no conflict is not held up, except that a delete by filter which may be a retry is answered after 80 ms at the soonest, unless it has a retry ID. Its rows go at once.
A retry that conflicts is stopped with `outcome unknown`, except that a delete whose rows are still gone succeeds.
What happens to a **new** call that conflicts depends on its client.

| Client | A new call that conflicts |
|---|---|
| Node, or either Go SDK | It succeeds, since these mark their retries. |
| pymilvus or Java | It is *challenged*, and succeeds about 120 ms later. The batch is sent at least twice. |
| Any other SDK that calls `Connect` | It fails, and the error asks for a retry ID. |
| Plain gRPC | A relisting with new content succeeds. An exact repeat, or a call that would undo a drop or release, fails and asks for a retry ID. The metadata `tidewater-first-attempt: true`, on first attempts only, does as well. |
| REST | It succeeds. Every request counts as new, since HTTP clients do not resend a POST. |

A challenge is the gRPC status `ABORTED`, after which the SDK sends the call again. A retry has failed more often, so it [sleeps longer](../api/what-clients-send.md) first.
**Do not shorten the backoff in Java's `RetryConfig`** unless you send retry IDs, or a retry will pass for new.
For up to an hour after a key's delete, every batch that holds it is challenged, even once it has been listed again.

### New calls that fail

These fail with a clear error, and undo nothing.

| Call | What to do |
|---|---|
| It must answer a challenge, but has `_async=True`, retries turned off, a timeout under 150 ms, or a batch that takes over 1.6 s to encode | Send a retry ID |
| It must answer a challenge, and other threads of its client make the [identical call](../bugs/bug-148-identical-calls-from-several-threads.md) | Send a retry ID |
| A client repeats a write within one tick of its clock, which is 15.6 ms on some Windows machines, and the write has auto IDs or its keys have changed in between. A proxy's copy looks the same | Make the call again, or send a retry ID. Or send a new random `tidewater-call-nonce` header with each call, as Tidewater's Go client does |
| Java repeats a delete by `ids`, or by the filter `id in [...]`, after a key was listed again | Send a retry ID, or write the filter as `(id in [...])` |
| `AsyncMilvusClient` repeats a delete, behind a proxy that replaces its `user-agent` | Have the proxy send it on as `x-user-agent`, or send a retry ID |
| An unknown SDK creates or drops a collection, once the cluster has had 256 drops | Send a retry ID |
| A Node call conflicts and is over 135 ms late, as on a link that has become slow or after its clock was set back | Call again. If that lasts, connect again |
| An insert is held up, and one of its keys is deleted meanwhile. That is any wait for pacing or a busy shard, 40 ms in a [stateless gateway](../../docs/operate/gateways.md), or 200 ms for any cause | Call again if you still want it |
| It gives no send time, arrives within 1 s after its gateway was paused, and conflicts with a change since the pause began | Call again |
| It lists a key again, with a send time that precedes the takedown because a clock is wrong. A clock that is slow by more than the horizon fails every write | Run NTP, and connect again |

Only Node says when a retried call began. So another SDK's retry fails even if the delete or drop that it conflicts with came before its first attempt.

While a shard cannot read its [record of last writes](../../docs/operations.md), any SDK's write may count as a conflict. The same holds for an hour after a gap in that record,
as after a restore from another cluster. A Go SDK's retries then fail until it connects again on a later day.

### What cannot be told apart

In these cases an old write looks exactly like a new one, and can follow a takedown or a later write. None of them can undo a ban.

| Who is exposed | When | What prevents it |
|---|---|---|
| REST, plain gRPC and milvus-sdk-go 2.4, which give no send time | A proxy [holds the request](../bugs/bug-040-held-request-without-a-send-time.md) and then delivers it, or that SDK resends it after a rate limit | A retry ID, or `client-request-unixmsec` set to the time of the call |
| Java, where deletes are bans | It resends a filter that is spelt like `id in [1,2]`, after the ban was lifted | A retry ID, `ids`, or parentheses around the filter |
| Plain gRPC with a retry loop of its own | The first attempt never arrived | A retry ID |
| An application that sends a write again by itself | Always, since it is a new call | A retry ID that stays the same |
| A proxy that sends a write again by itself | The write has no send time. One that has is recognised, unless its shard has since restarted or taken 56,000 more writes | A retry ID. Turn off a proxy's own retries of writes |
| Threads of one pymilvus or Java client that make the identical write | Both are resent within 10 s, and [one gives up](../bugs/bug-127-twins-that-never-applied.md) | A retry ID, or a client for each thread |
| A retry that is over an hour late, or 15 s past pymilvus's timeout | What it would undo is in [a gap](../bugs/bug-154-retry-across-a-gap.md) in the record | A retry ID |
| An SDK whose rows no longer fit a collection that was created anew | The reply that says so is held up, and the SDK then [makes a new call](../bugs/bug-259-node-restart-at-another-gateway.md) | Restart writers when you change a schema |
| REST with a send time | Its clock is fast, or the cluster's is slow and the takedown gave no send time. A delay that short is hidden | NTP |

An insert and a delete that are sent within 200 ms of each other are concurrent, and may apply in either order. The limit is 250 ms if no gateway has measured the client's clock.
It grows by any delay that a REST link has had steadily, or a Node client's since it connected. If both calls waited for the same new leader, the insert may also follow another delete from that time.
An upsert or a delete that had never applied, and whose caller is still waiting, takes effect when it arrives, like any slow call. Two identical Node calls from one client in the same millisecond count as one.

[Guarantees](../../docs/guarantees.md) has the rules behind all this.
