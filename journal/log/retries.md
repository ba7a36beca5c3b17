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
