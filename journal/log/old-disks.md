# Old, empty and damaged disks

Raft assumes that a replica remembers its votes and acknowledgements. If A and B commit x, and B is
restored from a backup, B and C can elect a leader without x. An old disk has the right identity and good
checksums, so no local test finds it. Raft's only symptom is a panic, and only if a leader that remembers
B speaks first. A boot counter in the object store would miss a copy from the same boot, and put the store
on the path of every restart. So every start is treated as a rollback.

## The rule

A starting replica keeps out of Raft until **every other voter** has answered a fresh nonce with its term,
its last entry and its roster. Starting and empty replicas answer too. Then:

- It takes the highest term as one that it has voted in. A candidate syncs its term before it asks for
  votes, so any forgotten vote is at or below that.
- It supports no candidate, itself included, behind the *floor*: the best log reported. Whatever it once
  acknowledged is on the leader that sent it or, if that committed, on another voter.
- It serves nothing until it has applied past the floor, under a leader of the present term.

A heartbeat says which entry the leader believes the follower holds. A follower that lacks it shuns that
leader, and offers a new identity. An empty or damaged disk has a new one from the start. The leader swaps
the old identity for the new as a learner, in one entry, and promotes it when it has caught up. In
simulation a shard is whole again 0.4 s after a node returns empty or damaged, and 0.7 s after it returns
old, with no election. A replica drops a sound log only on hearing of a committed roster without it, and
damaged files stay until a leader has taken the replica back.

## Holes in the first design

The design said "a majority of the others". These came from reasoning it through again:

- **For five replicas that loses data.** The leader, B and C hold x; B and C both come back old. Each hears
  from three of the four others without hearing of x. Planting the original rule fails 15 of the default 300
  storms. Hence every voter, which for three is the same thing. So that a dead member of five does not block
  a restart, a replica that has waited 3 s offers a new identity to a leader that has a majority without it.
- **An old disk has an old idea of who the others are.** Answers carry rosters, and the replica asks the
  newest, as well as anyone whose promotion is in any answerer's log. A leader appends nothing behind an
  uncommitted roster, so whoever holds data that new voters helped to commit knows of them. A majority of
  the voters must answer under their own identities, or wiped former members could vouch for anything.
- **The floor can be out of reach for ever.** A leader reports entries that it has not synced, then loses
  power. A replica without a leader therefore asks again, and lowers its floor to the new answers.
- **A removal can be remembered only by the removed.** The rest then need a vote that is gone. A replica
  that holds a roster entry, and hears from anyone that it committed, now commits it without a leader.
- **A crash during bootstrap looked like a lost disk.** Each founder puts a marker in the object store, if
  absent, and only the start that created the marker may skip recovery. The founder first writes a random
  claim to its own disk, so after a crash or a lost reply it recognises the marker as its own.

These two came from the storm, in five of the first 6,000 seeds:

- **The floor left out the replica's own log** (four seeds). A replica restarted as the only remaining
  holder of some committed entries, a late message from the old leader arrived, and it served without them.
- **Removing a dead voter early stranded the shard** (one seed). Since restarts wait for every voter, it
  seemed wise to drop a silent, unwanted one at once. But it was only cut off, another member had just lost
  its disk, and the silent one came back in time to help commit its own removal. That left two voters, one
  of them gone for good. A voter now leaves only when its successor can vote.

## The price, and what is not covered

- Of three, a restart completes only while the other two are reachable. One node dead for good plus one
  restart stops the shard until the operator [recovers it](force-recover.md). So does a second lost disk before the first is repaired.
- Shards of one and two tolerate no lost disk. If a majority's disks are old at once, nothing can tell.
- A disk from before *both* of a replica's peers were replaced used to mislead it. The object store now
  records the members: see [bug 5](../bugs/bug-005-old-disk-and-replaced-replica.md).
- The argument above is reasoned and simulated, not proved.

## Force

[force-recover.md](force-recover.md) says when it is used, and on which replica.
`Force` makes one survivor the only member, commits all that it holds, and reports its last index, its
commit index and whom it fenced. It raises an epoch that every message carries; a replica that hears of a
higher one drops its log and joins afresh. That is destructive, so the survivor says nothing until its own
disk has the new epoch. Otherwise a crash could leave nobody with a log. Old members that are alive, cut off
and a majority cannot be fenced by any message, and must be stopped first.

## As built at cluster version 38

These details were in the operator's manual, which now keeps only what an operator acts on.

### When a node refuses to start

A folder belongs to one cluster, one address and one process. The store's object `cluster-id` names its cluster, and the file `identity`
in a node's folder has that ID, the node's address and the newest catalog that it has seen. A node exits with `refusing to start`, and changes nothing, if:

Only a meta node with an unused folder starts a new cluster on an empty store, and only if no other meta node is running. The other nodes wait for it.
A folder whose `identity` is damaged, or that an earlier version wrote, is adopted if its logs have the founders that the store's catalog lists,
and its etcd has run on that store. That cannot tell apart two clusters with the same addresses, so check `--store` when you upgrade.

A node whose store turns empty or foreign while it runs treats that as an outage, shows `wrong_store`, and resumes by itself.
If only some of the endpoints in `--store` are wrong, it shows the same, and uses the others. It checks each once a second, so one that turns wrong can answer reads for that long.
A stream node shows `store_rolled_back` if the store lacks writes that its log has already let go of. That collection cannot be read,
and refuses inserts. Stop the cluster and put back the current store, or drop the collection and restore a backup.
