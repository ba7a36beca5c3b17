# Four leads that nobody had reproduced

An independent review listed four things that were seen once and never explained. Each was tried once or twice, on four shared cores. One was reproduced, and is not a bug of the database.
The other three were not reproduced, which does not show that they cannot happen.

## During a pause of S3, reads lost their snapshot after 6 to 8 s

**Not reproduced.** We stopped SeaweedFS with SIGSTOP for 25 s, under a collection of 20,000 rows whose vectors were only in the store. Strong reads with a timeout of 40 s
began up to 9 s into the pause. That ran on an idle collection and on one that was sealed twice a second, each with today's build and with 624ed7e. No error mentioned a snapshot.

| Read | 624ed7e | Now |
|---|---|---|
| Counts and ordinary searches | Succeeded | Succeeded |
| Gets of vectors, and exact searches | Failed after 10 to 15 s | Succeeded when the store came back, or failed after 21 to 23 s with an error that names the store |

The difference is the fix of [bug 87](../bugs/bug-087-get-with-a-slow-store.md). The code suggests where the message came from. A gateway tries each view that it holds, newest first, and reports the last error.
If the newest fails for want of the store after 6 s, and an older one is no longer served, it says that the read lost its snapshot. That path is still there. It would misname the cause, but give no wrong answer.

## A coordinator vanished with no log line while paused by a failpoint

**Reproduced: a hangup signal ends it.** We started `tidewater up` in the background of a shell with job control, and paused the only meta node with the failpoint `blob/read`.

| Paused | The shell exits | Result |
|---|---|---|
| Yes | No | It stayed paused |
| No | Yes | Every node lived |
| Yes | Yes | The paused node alone ended. It logged nothing, and the launcher logged `signal: hangup` |

A stopped process gets SIGHUP when its process group is orphaned, and a node does not catch that signal. [The fault suite](fault-suite.md#bugs-in-the-tests) met this before.
We cannot prove that the first sighting was the same, since the launcher did not log signals then. Run clusters that will be paused in the foreground, or under `nohup`.

## A lead went to a starved machine for 4.3 s

**The 4.3 s were not reproduced.** One of three stream nodes led none of six shards, and was stopped for four fifths of the time. The coordinator gave it no lead in 42 s.
We then paused each of the other two for 2 s. The starved node won one of those elections, and had given the lead up about 0.1 s later.

[The first sighting](../performance/fewer-cores.md) was on an overloaded cluster. A replica hands over only to one that is three times as fast, so it may wait longer when all are slow. We did not try that.

## `query(limit=10)` took 29 s

**Not reproduced.** On 500,000 rows the slowest of ten strong queries took 0.03 s. With the index nodes paused and the lowest 10,000, 100,000 and 400,000 keys deleted but unsealed, it took 1.3, 0.35 and 0.56 s.
With one query node and both gateways then starved of processor time, it took 0.2 s. Every answer began with the right key.

[That run](../performance/fewer-cores.md) had 360 million rows, eight faults, and eleven minutes of overload, and already had [both fixes](../search/queries-with-a-limit.md) for such queries. We could not come near its size, so the cause is still unknown.
