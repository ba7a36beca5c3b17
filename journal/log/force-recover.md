# Recovering a shard whose replicas will not return

## The problem

After a power cut the leader's machine stayed dead. Of the two survivors, one had every write and one had been
lagging. `force-recover` was sent to the lagging one, which made itself the only member. The complete replica heard
of the new epoch and dropped its log. An acknowledged insert was lost and a deleted row came back.

There were three causes.

- The command asked one replica, and left the choice of the best log to an operator who had no way to see it.
- It had only the destructive remedy. Two of three replicas hold every committed entry. They were stalled only
  because a [starting replica waits for every voter](old-disks.md), in case its own disk is an old copy.
- The time that it printed came from the entries applied, and a replica that is waiting has applied none.

The earlier tests missed it because each forced the only replica that was running. The one on real processes
forced the leader, which cannot lag.

The runbook said to bring missing replicas back "even with empty disks". That helps in one case: a single machine is
lost, and a new one takes its address, so that the other two get their answer. But an empty replica has a new
identity and does not count toward a majority. With two of three missing, the shard stays stalled, and an operator who
wiped those disks to follow the advice has destroyed the best logs. `TestEmptyDisksDoNotRestoreAMajority` shows it.

## The design

The node that receives the command asks every stream node about each shard, since a log's members can differ from
the catalog's. `raftlog.PlanRecovery` is a pure function of their reports.

**If a majority has its logs, the replicas are told to stop waiting for the rest.** They still need a majority of
answers, and then hold an ordinary Raft election. This is as safe as Raft is, which means that it assumes that no
surviving disk is an old copy. That assumption is the only thing that the operator adds.

**Otherwise the replica with the best log is forced**, by Raft's order of last term and then last index, within the
highest epoch. That loses nothing if the replicas that are missing are not a majority by themselves, as with two of
four. In every other case it needs `--accept-data-loss`. The replica refuses if its log has changed since it was inspected.

Four things outside the log remember what it has lost.

- **Sealed rows.** The view's frontier can be ahead of the survivor. The forced entry then raises the growing segment's floor
  to the frontier, so that the shard does not claim that nothing was written in a gap that an older view would read.
- **Gateways' mirrors.** They are the best evidence of what is lost, and the command counts from the longest. It puts the
  deletes that it finds there into the forced entry. Requests, replies and feeds carry the log's epoch, and a gateway
  that hears of a higher one empties its mirror and fills it again. Before, the operator had to restart the gateways.
- **Timestamps.** The forced entry is stamped after the frontier, the mirrors and the survivor's last entry. A gateway
  that could not be reached raises the log's time with its first request.
- **Leases.** The survivor may never have heard of some gateway's lease. So a shard is forced only after it has been
  seen without a leader, and unchanged, for longer than a lease.

A committed timestamp in a view or a mirror that no replica has reached proves that some disk is old. The shard then needs the flag too.

The epoch used to be a counter with a random half. If one survivor was forced and died, and another was forced in
ignorance of that, the first could return and fence the second, with an even chance. The epoch is now the wall clock,
raised above every epoch that was reported, so the later decision wins unless the clocks are very wrong.

While reading the planner we found that a forced shard never got new replicas: it saw two of the catalog's three members dead, and
concluded that the log could not change its members. It now also counts the voters that the leader reports.

## Options that we did not take

These were rejected by reasoning, and not measured.

- **Always force the best replica.** It would be less code. But it discards a good log and runs on one copy until another
  has caught up, in the most common case, when nothing need be discarded.
- **Stop waiting automatically, after a timeout.** A node that returns with an old disk while the leader is cut off looks
  exactly the same, and would lose writes with nobody told.
- **Copy the lost inserts from a gateway too.** A mirror can hold a gigabyte, which would need its own transfer
  protocol. Deletes are small, and they are what the takedown promise is about.
- **Keep a returning replica's log aside.** It would hold deleted rows beyond the erasure limit.

## How it is tested, and what is not

`TestCompletePlansLoseNothing` cuts the power under load, during changes of members and partitions, in shards of two to five
replicas, and loses one to three machines. Whenever the plan says that nothing can be lost, the test's ledger of committed
entries must survive it. With the test for a missing majority removed from the plan, 2 of its 150 seeds fail. Three tests in `test/operations` run the command against real processes. The whole-cluster simulator never runs it.

A majority of the old replicas that keeps running behind a partition, along with a gateway, is fenced only through the object
store ([bug 6](../bugs/bug-006-second-force-recover.md)). The command refuses if etcd, a [roll call](../bugs/bug-007-force-recover-without-etcd.md)
or any gateway that it can reach shows a sign of them, and now also [if they are silent](force-needs-proof.md). See also [bug 129](../bugs/bug-129-paused-majority-after-a-force.md) and [bug 131](../bugs/bug-131-majority-cut-off-from-everything.md).

## As built at cluster version 38

These details were in the operator's manual, which now keeps only what an operator acts on.

It consults every replica that it can reach, whichever node it is sent to, and leaves working shards alone.
It needs the object store, but not etcd: it finds the running nodes by a roll call through the store, which takes 3.5 s.
It exits with 1 if any shard is still not working. For each of the others it does one of these:

| What is left | What it does | What can be lost |
|---|---|---|
| A majority of the replicas have their logs, as when one machine of three is gone | They stop waiting and elect a leader. No log is discarded, and the missing node may still return | Nothing, **unless one of their disks is an old copy**, such as a restored snapshot, or has dropped writes that it had synced |
| Fewer, or none | It prints what would be lost, and stops. With `--accept-data-loss`, the replica with the best log goes on alone, and the others copy it. If no replica is left, another stream node starts an empty log above the sealed rows | The unsealed writes after the time that it prints |

**A silent replica is not given up,** since it may be cut off and still taking writes. The command names its node, and has changed nothing unless it says to run it again. Do one of these for each:

- Stop the node and leave its machine up, so that its port refuses connections. Make sure that no firewall refuses them in a running node's stead.
- [Start an empty node](../../docs/deployment.md#replacing-a-machine) at its address, once the old machine is off.
- If the machine is gone for good, say so: `tidewater force-recover --accept-data-loss --destroyed stream-2 --destroyed stream-3`. An address will do for a name.
  The statement is kept in the store, under `logs/`. If it is false, those nodes go on acknowledging writes: their inserts are lost, and their takedowns apply only when they return.

Spare nodes then take the missing replicas' places. If the sealed rows or a gateway prove that the best log lacks
committed writes, the shard is treated as in the second row. An old disk cannot be detected otherwise.
So is a shard whose only reachable logs are from before an earlier `--accept-data-loss`.
The command refuses to act while a gateway, or a node that may hold the log, is running and does not answer, or while a gateway still hears a leader.
It also refuses while a running node cannot read the shard's log files. Repair them, or give them up by stopping the node or removing the shard's folder there.

If a missing replica returns with its disk, its unsealed deletes and bans are applied, and its inserts are not. A delete spares a key that has been listed again, but not one that was only edited, however long the replica was away.
An import counts as a listing at the time when its data was read. For all that, the command adds three hidden fields to the collection, which needs cluster version 37.
After a recovery at a lower version, a delete also spares imported rows, and any key that the shard can no longer check.
A ban counts as lifted if you have since banned its key again and lifted that ban. A gateway then logs `a replica has returned`, and every key whose delete, ban or insert did not apply.
Take down again those that you have not relisted, and send again the rows that you still want.

If a majority of the meta nodes have stopped too, the command then has those that are left start a new etcd, even if no shard is stalled. That loses nothing.
Regions are placed and rows are sealed again, so one machine of three can serve alone. [Replace the others](../../docs/deployment.md#replacing-a-machine) soon:
if the last meta node restarts before then, you must run the command again.

When writes may be lost:

- Sealed writes are always kept. Deletes that a running gateway has seen are applied again, so **do not restart the
  gateways first**. It counts the inserted rows that a gateway saw and the log lacks, which are lost, and names the gateways that have stopped.
- Of writes after the last time printed, nothing is known. Repeat them, the takedowns first. Then make a backup, since a restore from an earlier one now needs consent.
- Gateways drop the lost writes by themselves, and new timestamps are later than any that a reachable node has seen.
- A missing replica that returns reads in the object store that the shard has gone on, and takes no part in the old log.
  It discards that log, even if it has the lost writes, once a replica of the new one answers.
  One that was only paused reads the store before it leads again.
