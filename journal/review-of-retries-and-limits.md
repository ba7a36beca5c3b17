# A review of retries, staged inserts and limits

A reviewer who wrote none of the code read [the retry guard](retries.md), [staged inserts](large-inserts.md) and the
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
The new test's own time limit was wrong at first, and was changed twice:

1. It held staged inserts to promise 9's 1.5 s at the usual load, and 2 of 50 seeds failed.
2. With a limit of 5 s, 7 of 300 still failed, with inserts that expired in the queue. A shard stages one chunk a round, and the fastest load offers about that much.
3. With 1.5 s and a third of that load in the runs that judge time, 1 of 150 failed, at 1.55 s. Staged inserts that wait out a fault then wait for each other.

Staged inserts now have 3 s at that load, and all other calls keep their limits. All 150 seeds pass, with 56 elections and 173 trims in the middle of a staged insert.

## Attacks that failed

- Three clients sent 6 MB inserts for 20 s, through 7 kills of the leader and as many flushes, and then every replica was killed. All 183 were acknowledged, and present and whole.
- 16 threads each deleted and inserted their own keys on a new connection. None of 1,102 calls failed.
- An abandoned attempt on a connection under 10 s old was already stopped.
- Deletes of four million keys are refused by the parser. Beside a flood of them, the slowest takedown took 0.3 s.
- Reading found no way to trim a staged insert's chunks, to apply a predecessor's, or to keep a budget's memory by stalling. The status ports and the `Host` check were not attacked.

## Left as it is

- Four clients that deleted a million keys a call slowed other takedowns to 1.8 s, and caused 2 elections in 10 s. None failed. A delete is never staged.
- A new leader took 4 to 6 ms to index 52,500 retry IDs, which is 7 s of calls at 7,500 a second on one shard. If all are Node's, which last 65 s, it takes 72 ms.
- A suspected batch of 60,000 rows took 8 s to pass the backoff test. One that takes over 1.6 s to encode cannot pass.
- A resent `drop_collection` is not guarded. [Compatibility](../docs/compatibility.md#what-cannot-be-told-apart) lists what else is open.

## Tests that the fixes had changed

The half of a pymilvus test that asserted a resurrection had been removed, and the hole was still there. It is back, and asserts that the row stays
deleted. The other changes to existing tests follow new types and names, and are as strict as before.
