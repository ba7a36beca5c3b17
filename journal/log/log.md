# The log

Each shard's log is a Raft group on `go.etcd.io/raft/v3`, in `internal/storage/raftlog`. This entry is about
storage, messages and elections. Restarts and membership are in [old-disks.md](old-disks.md).

Times marked *simulated* come from the package's seeded cluster (messages take up to 2 ms, syncs up to
4 ms). The others come from a shared 32-core virtual machine on ext4 whose load average was about 40, so
they vary a lot, and all three runs are given.

## Our own write-ahead log, or etcd's

etcd's WAL is already a dependency, and is well tested. But it opens files itself and runs a goroutine to
preallocate them, so a simulator cannot cut its power; and it keeps snapshots elsewhere, so a trim is two
files that must agree. We wrote our own, about 500 lines over a five-method file system, and checked that
it costs no speed. One write and sync, alternating:

| | 6 KB | 4 MB |
|---|---|---|
| etcd 3.7's `wal.Save` | 0.50, 0.53, 0.66 ms | 119, 138, 82 MB/s |
| ours (`BenchmarkWrite`) | 0.53, 0.97, 1.64 ms | 322, 132, 187 MB/s |
| bare append and `fsync` | 0.44, 1.01, 1.08 ms | |
| bare `fallocate` and `fdatasync` | 0.53, 0.94, 0.86 ms | |
| bare overwrite of a written file | 0.23, 0.36, 0.54 ms | |

Ours was faster for large entries and slower for small ones, though the noise is as large as that gap. We
expected preallocation to help, and could not see that it did. Reusing old files would halve a small sync.
We left that out: half a millisecond is nothing against a 150 ms limit, and stale frames in a reused file
would complicate the one hard question, which is whether a bad frame is torn or rotten. The other rows
came from a throwaway benchmark, not from a second implementation.

A batch is one checksummed frame, one `pwrite` and one `fsync`, and the next is begun only when it is
synced. So a bad frame with any frame after it is damage, and a bad last frame is a torn write. Rot in the
last frame still looks torn. An idle replica narrows that by writing its commit index after a second, and
what is left is an old disk, which every start assumes anyway.

A failed write or sync is truncated away and retried whole every 200 ms. Retrying only the sync would be
wrong: Linux may mark the pages clean after a failure. For the same reason `Open` syncs what it reads.

## Only acknowledgements wait for the disk

Raft's asynchronous mode will not apply an entry until the local disk has it, so a leader's slow disk
would stall ticks and reads that two healthy followers had already made safe. Our state machine lives in
memory, so we tell Raft at once that entries are stored, and hold back only the promises: append
acknowledgements (the leader's own too), votes, and requests for votes. A leader with a full disk goes on
leading. The price is one special case: a replica can trim entries that its disk never saw, and then its
next checkpoint rewrites the whole log.

## Messages

Stock Raft follows each commit with an empty append to each follower, which replies: eight messages an
entry for three replicas. We drop empty appends unless a follower has been stuck for a tick. The commit
index rides on the next append or heartbeat, or goes one way on the next tick. A thousand commits in a row
took 4,174 messages, heartbeats included. A call that sent it at once lost its use when followers stopped
answering queries ([growing-rows.md](growing-rows.md)), and was removed in d8e66e1.

`BenchmarkCommit` runs three replicas in one process, one entry at a time, with no overlap between entries:

| | 6 KB | 4 MB |
|---|---|---|
| all three on one disk | 1.29, 1.30, 1.51 ms | 46, 46, 81 MB/s |
| on tmpfs, one run | 0.11 ms | 204 MB/s |

So on that busy disk, three replicas together did not reach 100 MB/s; one alone did. A commit makes 171
allocations across the three replicas. We have not tried to reduce them.

## Elections

Raft's election timer draws from `crypto/rand`, so a seed could not replay. Only leaders tick Raft;
followers keep their own timer and call `Campaign`. A tick counts for 100 ms at most, so a process that was
descheduled does not blame its peers. Heartbeats go every 100 ms, a follower stays loyal for 400 ms, and the
first campaigns at 500 ms. The others follow in roster order, 100 ms apart. A replica whose vote was slow to sync
gives the other voters' disks twice as long, up to 500 ms, before it begins or supports another election ([bug 184](../bugs/bug-184-failover-on-slow-disks.md)).

Until another replica leads and has applied its predecessor's entries, simulated, 200 seeds each:

| The leader is | Median | Worst |
|---|---|---|
| killed, paused, isolated or unable to send | 0.49 s | 0.52 s |
| able to send but not to hear | 0.59 s | 0.67 s |
| killed, and both followers are made to campaign at once (136 split votes) | | 0.73 s |

Three things were wrong at first, and the stories in the tests found each:

- **A deaf leader took up to 1.11 s to replace.** Its heartbeats keep the followers loyal, and Raft's
  CheckQuorum can take two timeouts to notice. The leader now times each follower itself, and announces its
  resignation. That still left 1.06 s, because a heartbeat could arrive after the resignation; followers
  now ignore the rest of that term.
- **A split vote took up to 1.48 s.** We had assumed that a random retry of 150 to 300 ms would separate two
  candidates. Timers fire on 50 ms ticks, so there were only three choices, and each collision doubled the
  wait. Retries now go in roster order too.
- **A follower that had just restarted helped to unseat a healthy leader**, in 2 seeds of 10, because it
  knew of no leader for its first 100 ms. It now learns of one from the answers it waited for.

## Spreading the leaders

In the run of 300 million rows, a pause and a power cut left one of four stream nodes leading three of the
four shards, for good. A leader sends each write to two followers and every gateway, so that node's network
set the p99 of strong searches and writes.

The coordinator now asks the stream nodes every 5 s who leads. Once every replica of a collection has served
for 30 s with no election, it [moves](../../internal/role/coordinator/planner/leaders.go) one lead from a node that has at least
two more than another member of that shard, and waits 30 s again. Each move lowers the sum of the squares of
the counts, so left alone the moves end. The risk was a fight with the two rules that make a leader step down,
so a move is declined unless every gateway can reach the heir and its clock is within 250 ms of the leader's.
The leader also waits up to 400 ms for a moment when the heir holds all that has committed. If a node loses
such a lead within ten minutes all the same, it gets no other for ten minutes, then twenty, and so on.

On one machine under `tidewater bench`, with leads heaped up by pausing nodes for 1.2 s:

| p99.9 of each second, in ms | Strong | Insert | Delete |
|---|---|---|---|
| 4 shards, 500 queries/s: the second of a pause | 504 to 528 | 505 to 548 | 483 to 544 |
| the five seconds before the one move | 10 to 12 | 10 to 31 | 11 to 19 |
| the second of the move | 13 | 25 | 32 |
| two seconds later, cause unknown | 34 | 63 | 12 |

Twelve shards went from 4, 0, 5 and 3 leads to 3 each in three moves, and stayed there. The machine's load
average rose past 200 in that run, and the moves could not be told from the 100 to 350 ms of the seconds round
them. No call failed in those seconds, and neither run gave a wrong answer.

A drain had the same fault: a leader that was leaving chose the follower with the longest log, and all four
leads went to one node. It now prefers the first of the catalog's members, which placement has spread.

Replicas are not evened out, so a node whose replicas were made again elsewhere stays empty. Collections are
evened one by one, and a move that would need a chain of two is not found.

## Tests

`TestStorm` runs shards of 1, 2, 3 and 5 through forty faults a seed: kills, power loss, pauses, one-way
partitions, lost, late and repeated messages, slow, full, old, empty and rotten disks, moves and trims. It
checks every entry, snapshot and read against one history, heals the faults and requires progress. The
first 300 seeds passed at once. Of the first 6,000, five failed, for two reasons that old-disks.md tells.
After the last fix 20,000 passed:

    go test ./internal/storage/raftlog -run 'TestStorm$' -seeds 20000

We then doubted the tests, and planted twenty bugs one at a time: acknowledge before the sync, skip the
folder's sync, read without a quorum, and so on. Fifteen were caught. The five that were not (no sync in
`Open`, a second vote in a term, a stale nonce, trusting wiped former members, a removal whose commit is
forgotten) need finer timing than a storm finds, and each now has a story that catches it.
