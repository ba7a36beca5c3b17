# Changing the number of shards under load

## The problem

A collection's number of shards was fixed when it was created. A cluster that began with three stream
nodes kept one shard for ever, and so one leader, however many nodes were added. The only way out was a
backup and a restore.

Sealed rows are placed by vector, so they know nothing of shards, and a log holds only the last few
seconds. No sealed data need move. But a log also owns things that outlive its writes: the order of each
key's timestamps, the gateways' leases, the retry IDs of the last minute or more, the tombstones that stop
a resent insert, and its part of the record of takedowns. A reshard has to carry all of those across, with
no stall over 1.5 s, even if one node fails at the worst moment.

## The protocols that we compared

We built only the last. The others were rejected on paper, for the reasons given.

**1. Stop, seal, and start again.** Close the old logs, seal them to the end, publish a view, and create
new logs above that frontier. Gateways need nothing new, since they reopen the collection. But writes wait
for a seal, an index job, the query nodes, three rounds of the object store and the coordinator. Each of
those may be down for seconds without breaking any promise today, and all would come onto the write path.
It also forgets retry IDs and tombstones.

**2. Split or merge one log at a time**, as range-partitioned stores do. Only some keys pause at once. But
shards become ranges of unequal size, kept in a table that every gateway consults for every key. Going from
3 to 4 equal shards takes six steps, each with all the races of a whole switch.

**3. Copy the unsealed writes into the new logs.** The old logs could go at once, and a gateway would
follow one generation only. But up to a gigabyte for each shard would go through Raft and the feeds again
while writes wait. Gateways already have those rows.

**4. Two generations side by side, switched by their leaders.** The new logs are started first, and are
ordinary logs in all but taking writes. The switch is three commits and one exchange of messages among the
leaders. The old logs stay until they are sealed. This is the only one in which the pause depends on
nothing but what a write depends on anyway, so promise 9 can hold through it.

## The protocol

The catalog changes twice. A gateway lists the new logs in `Next`, and that is all that the command does.
The coordinator moves them to `Shards` at the end. Neither is needed in between.

1. The new logs elect leaders, tick and grant leases. Gateways follow both generations.
2. Each new leader asks every old log for its final state, every 50 ms. An old leader **closes** its log
   when all the new logs are asking and every gateway says that it holds their leases, or 2 s later. It
   closes at once if any other has. A closed log refuses writes, and goes on ticking and feeding.
3. A new leader that has heard from every old log **opens** its own, at a later timestamp than any of
   theirs. That entry holds the retry IDs and tombstones of the old logs whose keys overlap its own.
4. The closing entry is fenced like a change of epoch. A new log is **activated**, and acknowledges
   deletes, when every old log's fence is done or a whole lease has passed. Inserts do not wait for that.
5. A gateway that has seen every old log close divides its mirrors and its unfinished writes among the new logs.
6. The planner ends a cut at the last closing, and seals the new logs from there. When the floor has passed
   that time and all the new logs are activated, the old ones are **retired**, and their folders removed.

**Invariant: every write in the old logs is earlier, in real time and by its timestamp, than every write in
the new ones.** So there is one time S, the last closing, with all old writes at or before it and all new ones after.

Every step is a fact in a log or in the catalog, and whoever leads takes the next one. So an interrupted
reshard finishes by itself. It cannot be cancelled, which spares us a second protocol.

## What follows from the invariant

- **Barriers and session tokens.** While any old feed is short of its closing entry, the gateway's snapshot is
  below S, and the old logs alone are right. A barrier that begins after a new write finds every old log
  closed, and cannot complete until the gateway has switched. Timestamps only rise, so tokens need nothing.
- **Takedowns.** A gateway that has not switched lacks some closing entry, and that log's fence has waited for
  its lease to end. One that has seen them all, and does not know the new logs, answers nothing.
- **Retry IDs.** A write may have applied on one old shard and been refused by another. An inherited ID therefore
  carries its old shard's range of keys, and a new log applies only the keys outside those ranges. All the
  parts of a call now share one ID, so that they can be merged.
- **Tombstones.** A new log inherits what a Raft snapshot would hold, with the same low-water mark, and
  refuses what it cannot check. Automatic keys are now placed by the fingerprint's high bits, as keys are,
  so that a resent call reaches a log that inherited its first attempt.
- **Conditional writes** whose snapshot is before the opening skip all their keys, and the gateway reads them again.
- **Staged writes** that have not applied at the closing are refused whole, and staged again in the new logs.
- **Epochs and drops** are fenced in both generations.
- **Seals.** A planner that has not heard of a closing might cut past S in the old logs alone. So a replica
  refuses a seal that passes its closing unless the request names that time. The planner then asks again.
- **The record of takedowns.** A log's number is never used again. The catalog keeps each retired generation's
  count and S, so a restore knows which logs must account for each interval. If the collection is dropped
  before S is in the catalog, each log's files also cover the time in which it could have had no writes.
- **Iterators** divide their pinned segments as the gateway divides its mirrors. A closed log's mirror never
  advances past S, or a pin would believe that it had the new logs' first deletes.
- **The key directory and backups** go by views, and needed nothing.
- **`force-recover`** closes an old log as it forces it, since its successors may be open already.

Entries and snapshots have a new format only in a log that has taken part in a reshard. All else is as it was.

## What went wrong on the way

**Closing on the new leaders' word.** At first each new leader listed the gateways to which it had granted leases.
Seed 420 of the simulator put a new leader on a node that no gateway could hear. Its grants never arrived,
the old logs closed, and a bounded query waited 680 ms. Now each gateway says for itself that it holds the leases.

**A hidden leader thought that it was heard.** In seed 28 one node led an old log and a new one, and its messages stopped
reaching the gateways. It gave up the old log after 0.7 s. At the switch the gateways' mirrors of the new log jumped forward, they
reported that as progress, and so it waited another 0.7 s: an insert took 1.53 s. Gateways now report only what the feed has brought.

**Inherited retry IDs multiplied.** A record is passed to every successor that overlaps its range, and a later merge
collected one copy from each. After some 20 reshards in a row, logs that should have held kilobytes held
46 MB, leaders were too busy to send heartbeats, and the fault scenarios saw inserts stop for 1.9, 2.2, 2.6 and 4.3 s.
Our first guess was a busy disk. The simulator missed it because it charges no time for work, and makes only
about seven reshards in a run. Merging now drops the copies.

**One of the simulator's checks was too strong.** It required a replica to have every write acknowledged before it
started. Until now every founder started before the first write. A founder that is paused while a reshard
makes its log starts later, has forgotten nothing, and is only a follower that lags. Its first start is now exempt.

**A reshard took 4 to 5 s where seals are 20 s apart**, because the planner's polls scale with that interval. It now
polls every 100 ms during one. Only the command waited, and no client did.

**Two of the new scenarios were wrong at first.** They stopped whichever gateway reached a failpoint, without
naming it as the victim, and so counted the dead gateway's own silence as a stall. They now name it, as the others do.

## Results

All of this is from four cores of a busy shared machine, on loopback.

The table has the longest gap in service that the fault scenarios' probes saw while one reshard followed another,
among 1 to 8 shards. It is from the first runs after the retry IDs had stopped multiplying.

| Fault during the reshards | Strong | Bounded | Inserts | Deletes |
|---|---:|---:|---:|---:|
| None | 0.20 s | 0.18 s | 0.18 s | 0.21 s |
| A leader killed, paused or cut off | 0.56 s | 0.11 s | 0.59 s | 0.61 s |
| A stream node killed or paused as it is asked to close or open a log | 0.52 s | 0.06 s | 0.58 s | 0.58 s |
| A gateway killed, paused or cut off | 0.08 s | 0.08 s | 0.08 s | 0.60 s |
| The coordinator killed, paused or cut off | 0.17 s | 0.08 s | 0.19 s | 0.20 s |
| The object store fails for every node | 0.09 s | 0.06 s | 0.05 s | 0.07 s |

Under the benchmark, with 100,000 rows and 1,500 queries a second, five reshards in a row (1, 4, 2, 8, 1, 3) took 0.62 to 0.66 s each.
No call failed. The slowest strong query took 59 ms, the slowest bounded one 28 ms, and the slowest insert 101 ms.

The simulator reshards about seven times in each run, under its usual faults. Six bugs were planted in the
protocol, and it caught each. The API fuzzer made 57 reshards in 90 s, and found nothing.

## The default number of shards

It stays at a third of the stream nodes, which is one for the default cluster. The same benchmark, for 15 s a run, gave:

| Build and shards | CPU a query, stream nodes | All roles |
|---|---:|---:|
| Before this change, 1 shard | 0.194 and 0.193 ms | 0.797 and 0.815 ms |
| After, 1 shard | 0.188 and 0.205 ms | 0.807 and 0.858 ms |
| After, 3 shards | 0.418 ms | 1.068 ms |

With three stream nodes every node holds every shard, so more shards add syncs and messages and no capacity but the
leaders' sending. Three cost about 30% more in all. What was wrong with one shard was that it could not be changed.

The first two rows differ by 1% in one pair of runs and 5% in the other. Runs this short on this machine cannot
resolve that. The change adds a few comparisons to each message, and nothing to a search.

## Limits

- Each gateway copies its unsealed rows at the switch, and the inherited IDs go into one entry. The pause grows
  with both. We have not measured it at the full write rate, or during a bulk load.
- If `force-recover` loses writes of an old log after a gateway has switched, that gateway goes on showing
  the lost rows until the next view.
- A table keeps one time for each fingerprint. If a resent delete straddles the switch, its part on an old log
  can hide the record of the first attempt on another, and the rest of it is then repeated.
