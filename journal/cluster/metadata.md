# An etcd that can be thrown away

etcd tells nodes who is alive, who coordinates, and that a new view exists. A node that returns with an
old, empty or damaged disk must catch up before it votes or answers, and etcd does not promise that. An old
disk has valid checksums and the right identity, so the member votes with a memory it has lost, or
panics on the leader's first heartbeat. An empty member started as "new" in a partition takes its old identity.

## Options

Only the last was built; the others fell on paper.

| Option | Verdict |
|---|---|
| Keep the disk, and rejoin when it looks bad | No local test can tell that a disk is old |
| Keep the disk, and ask the peers first, as shard logs do | Needs a gate inside etcd's Raft loop, for data that is not precious |
| No etcd: heartbeats and the election in the object store | Every node polling a store, and no way to use an operator's own etcd |
| Never read the disk | Chosen |

Every start erases the folder and joins as a new member. The leader removes the old member of that name,
adds a learner, and promotes it once it has caught up. It admits one at a time, because a starting etcd
insists that the member list it was given is still exact. An empty, old, damaged and healthy disk are then
one code path, run at every start. Since nothing is read back, fsync is off too.

When no quorum is left to let a member in, a new, empty cluster is founded: a *generation*. The founder is
whoever publishes the next record of a ledger in the object store. Letting any leaderless member do so
would survive two dead members, but then one that was merely cut off would depose the healthy pair, who
would depose it in turn. So founding takes a majority of members that all say they have no cluster. The
Tidewater server holds the client port itself, to answer that question while etcd is not running, and
passes gRPC through only once the member votes. Raft uses a fresh port at each start unless one is set.

## Clients

A client talks to one member at a time, and meets any failure by going to the next, renewing or
registering, and reading everything again. A new cluster ID and revisions that go backward need no further
care. We use etcd's plain gRPC stubs: its full client spreads requests over all members, paused ones too.

A rebuilt etcd is empty, which must not read as "everybody died". A client keeps the nodes that etcd has
not heard of as they were for one lease (4 s), and nobody stands for coordinator until a second after first
reaching a generation. A coordinator stops when it has not renewed for a lease, so without etcd there is no
handoff; reads and writes never touch it. The election is not a fence: the ledgers are.

## Measured

On a busy 32-core machine, over loopback:

| | |
|---|---|
| Cold start of three processes, until all vote | 0.31 to 0.39 s (8 runs) |
| All three restart, until all vote (in one process) | 0.3 s, and a coordinator 0.9 s later (1 run) |
| Two of three restart (in one process) | 5.7 and 6.1 s: the survivor first waits out two elections |
| Leader paused for 7 s, resumed, then the leader killed and restarted | none of 12 clients ever looked dead (8 runs) |
| An idle member with no clients | 1.2% of a core, 36 MB |

The founder is told to campaign at once, as it would otherwise wait out an election timeout alone.

One bug so far. In one of those 8 runs a member logged that it had no leader and threw itself away,
although a quorum was never lost. The wait was measured by the clock, so a member that woke from a pause and
found no leader for an instant would count the whole pause. It now counts ticks.

Not done: a partition between members is covered only by a table test of the founding rule, and etcd
itself ends the process if its disk fills while it runs.

## A waking leader revokes every lease

The paused-leader test later failed once: 4 ms after the old leader resumed, eleven of twelve clients
looked dead. Its lease timers had all run out during the pause, and it asked for the leases to be revoked
before it learned that it had been deposed. The new leader obliged. The eight clean runs above were luck.
No answer depends on etcd, but the coordinator would have begun to move every region.

A lost lease is now only a suspicion. The node sees its own key go and registers again at once, and the
others give it a second to do so. A node that stops cleanly says goodbye, and is dead at once. A crashed
one is noticed in five or six seconds instead of four. `TestRevokingEveryLeaseKillsNobody` revokes the
leases on purpose, and failed before the change.
