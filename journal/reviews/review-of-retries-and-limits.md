# A review of retries, staged inserts and limits

A reviewer who wrote none of the code read [the retry guard](../log/retries.md), [staged inserts](../log/large-inserts.md) and the
gateway's memory budgets, and tried each idea on real processes with pymilvus 3.0.5. A whole cluster ran on four cores.

## What was found and fixed

| Attack | Before | After | Cause |
|---|---|---|---|
| A 6 MB insert with auto IDs loses its reply, and its rows are taken down | All 3,000 came back | None | The entry that applies a staged insert left out its fingerprint, and the kind of its expiry |
| A proxy holds an attempt, pymilvus resends it, the row is taken down, and the first attempt arrives 40 ms old | 6 of 6 came back | None | A write under 200 ms old was never checked |
| Four threads retry the same upsert | 3 of 3 came back | None | They shared one record, so one thread's return passed for another's quick backoff |
| A proxy delivers a REST insert after its takedown, and then the client's close | 10 of 10 came back | None | The write was under way before the close was seen |
| pymilvus retries on the same connection | Came back, as documented | Stays deleted | Only new connections were suspected |
| 16 threads upsert and delete 8 keys on 2 shards, on a new connection | 254 of 370 upserts failed | 7 of 523 | A call that had proved itself new was still refused if it raced a delete |

One more was found by reading. A write that was refused for memory while it was being decoded was not expected back, so its
retries went unchecked; this one has no test of its own.

**Why the tests missed them.** Staging and fingerprints were written at the same time, and no test used both. The retry tests made one
call at a time, on connections that were always under 10 s old, and waited a second before each takedown.

## The choices

- **Late attempts.** Dropping the 200 ms window would fail every upsert that races a delete. Instead a pymilvus attempt that is over 20 ms late
  takes the backoff test: a live caller comes back, and an abandoned attempt never does. Other SDKs are checked from 125 ms, or once their timeout has passed.
- **Identical calls.** Each has a record now. An attempt is matched with the record whose time ran out first, and with none if it is too early for all.
  A retry that the gateway has not seen can still arrive just when another's new call would. No header names the thread, so that stays open.
- **REST.** A write on a connection that was idle for 200 ms is first checked against everything since the connection's last reply. After a conflict the
  gateway waits 25 ms, and applies the write if the client is still there. We did not refuse it outright, because connection pools leave connections idle.
- **The same connection.** An insert that equals the client's previous one is suspected back to that one. Suspecting any recent content would tax
  ordinary programs for ever. Auto IDs are left out, because loaders repeat a batch on purpose. So are deletes, which
  must apply even for a client that ignores the rate limit.
- **A call that spans shards** and was partly applied is still refused if a delete comes between its attempts. Giving its attempts one retry ID would mend that, but
  a new identical call could inherit the ID, and be acknowledged without being applied.

## Staging in the simulator

`TestStagedInserts` stages every insert of two rows or more on a shard, in chunks of 18 bytes. No run broke a promise about safety.
The new test's time limit and load were changed after it failed:

1. It held staged inserts to promise 9's 1.5 s at the usual load, and 2 of 50 seeds failed.
2. With a limit of 5 s, 7 of 300 still failed, with inserts that expired in the queue. A shard stages one chunk a round, and the fastest load offers about that much.
3. With 1.5 s and a third of that load in the runs that judge time, 1 of 150 failed, at 1.55 s. Staged inserts that wait out a fault then wait for each other.

Staged inserts were then given 3 s at that load, and all 150 seeds passed. **That was a mistake**, as [the second review](#the-second-review) found: the test had been right.

## Attacks that failed

- Three clients sent 6 MB inserts for 20 s, through 7 kills of the leader and as many flushes, and then every replica was killed. All 183 were acknowledged, and present and whole.
- 16 threads each deleted and inserted their own keys on a new connection. None of 1,102 calls failed.
- An abandoned attempt on a connection under 10 s old was already stopped.
- Deletes of four million keys are refused by the parser. Beside a flood of them, the slowest takedown took 0.3 s.
- Reading found no way to trim a staged insert's chunks, to apply a predecessor's, or to keep a budget's memory by stalling. The status ports and the `Host` check were not attacked.

## Left as it is

- Four clients that deleted a million keys a call slowed other takedowns to 1.8 s, and caused 2 elections in 10 s. None failed. See [large deletes](#large-deletes).
- A new leader took 4 to 6 ms to index 52,500 retry IDs, which is 7 s of calls at 7,500 a second on one shard. If all are Node's, which last 65 s, it takes 72 ms.
- A suspected batch of 60,000 rows took 8 s to pass the backoff test. One that takes over 1.6 s to encode cannot pass.
- A resent `drop_collection` was not guarded. [It is now](#resent-drops). [Compatibility](../../docs/guide/retries.md#what-cannot-be-told-apart) lists what else is open.

## Tests that the fixes had changed

The half of a pymilvus test that asserted a resurrection had been removed, and the hole was still there. It is back, and asserts that the row stays
deleted. The other changes to existing tests follow new types and names, and are as strict as before.

## The second review

Somebody who had written none of the above checked it. Runs on real processes had four cores for the cluster and its clients, and each was made once.

### The simulator was right

The leader pauses after each round for 2.5 ms for each write in its queue, up to 10 ms, so that small writes gather. It counted inserts that were waiting to be staged.
But those move one chunk a round, so four of them cut the rate of staging to a quarter. A backlog slowed its own draining, and inserts expired in it.
They are no longer counted. With the first limit of 1.5 s and the full load restored, 7 of 300 seeds failed before that change, and none after it.
The runs now have 30 elections in the middle of a staged insert, not 136, because staging takes less time. The simulator's chunks take no time to
carry, so [promise 9](../../docs/guarantees.md) now says that real ones do.

### Resent drops

A relay lost the reply to pymilvus's `drop_collection`, and another client created the collection and wrote to it. The retry dropped it. A resent release
likewise undid a load. No test had resent anything but writes of rows. These calls and `drop_index` now take an insert's tests, against records in the catalog.

- We first stopped any suspected drop of a collection that was younger than the SDK's retry window. That sent every new script's first drop through the backoff test,
  and would fail a retry whose first attempt was lost. Now such a call is stopped only if the name was dropped in that window. A drop that finds nothing is recorded too.
- We first judged Node by its send time alone. Its retry undid a load in all three runs of the new test, where the calls are milliseconds apart. So the records now
  hold Node's idempotency key, and its retry succeeds and does nothing.
- The time of creation is set by the gateway, and not copied from a backup, so a restored collection counts as new.

### Large deletes

With four clients that each deleted a million keys a call, steps of the Raft goroutine took up to 0.37 s, and a profile put most of its time in decoding keys.
Splitting the call at the gateway would be simplest, but a write is promised to be atomic on its shard. Staging the bytes, as for an insert, would leave all the decoding
in the last step. So a delete of over 1 MiB is staged in chunks of whole keys, which are decoded as they come. Two chunks at most are uncommitted.

| | Large deletes applied in 10 s | Slowest small delete | Changes of leader |
|---|--:|--:|--:|
| Before | 15 | 1.94 s | 6 |
| Before, with slow steps logged | 13 | 1.32 s | 3 |
| After, with slow steps logged | 14 | 0.85 s | 2 |

**The lead still moves.** The two changes that remain were not timeouts. They were [hand-overs](../log/slow-nodes.md) of 70 to 90 ms, from a leader that was short of processor time
because it was sealing millions of deletes. A replica that has handed over does not win the lead back that way for a minute. Steps of up to 0.25 s remain
on these shared cores, and we did not find what they wait for. Only a unit test stages deletes; the simulator's are too small.

### Writes that were refused wrongly

Six pymilvus threads and four REST clients upserted and deleted pairs among 8 keys on 2 shards, on connections over 10 s old. Then a leader was killed.

| Upserts that failed | 5685f9e | With the guards | Now |
|---|--:|--:|--:|
| Healthy | 0 of 1,529 | 4 of 1,552 | 0 of 1,480 |
| Through the failover | 0 of 886 | 8 of 925 | 1 of 852 |

The retry tests had no contention, and the fault suite counts a refusal as a valid outcome. There were two causes.

- **An election made racing writes look late.** An insert and a delete both waited for a leader, and the delete was stamped first. A delete that has waited now says when it
  arrived, and a new leader treats the two as a race if they were sent within 200 ms of each other. An insert that a later delete overtakes still fails, as promise 11 requires.
- **A suspected insert applied on one shard before another found a conflict.** Any delete of that part then failed the call. Such an insert now first asks every shard, sending only its keys.
  That costs one more round for a pymilvus insert that spans shards, in the first 10 s of a connection. We did not measure it.

Sixteen threads on a new connection still failed 6 of 621 upserts, and one delete. A delete that had shown itself to be new was judged by when its first attempt
had arrived, and no longer is; in one more run, 4 of 658 upserts failed and no delete did. Four Node and four Go clients
on 4 keys had no failure in 6,060 calls, through a failover too. Reading the other fixes found no mistake.

**The exception for elections was too wide.** A third reader found that it did not ask which leader had stamped the delete. Suppose that an insert is stuck on its way to the
leader, and a delete sent 50 ms after it is acknowledged. If the lead moves seconds later, the gateway sends the insert to the new leader at once, and it was applied.
The tests had sent every delete to the new leader. A unit test now shows the case, and the exception covers only deletes that the new leader stamped. It cannot know which of
its predecessor's were acknowledged, so a few more upserts may fail through a failover than the table says. We did not measure that again.

### The header timeout

gRPC clears a socket's deadline when its handshake returns, and the handshake was where a socket passed to REST. If REST had set its header timeout by then, it was lost.
The port now sorts connections before either server has them. A test that delays each `SetDeadline` failed before the change.
