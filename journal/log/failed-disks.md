# A log disk that has failed

## The problem

With every log write failing on one follower, and a spare stream node idle, the node reported `"ready": true`
and `tidewater status` succeeded for the 40 s that we watched. The shard was running on two replicas, and
stalled when one of those died.

The log itself was right: a replica acknowledges nothing that it has not synced, and retries its write. But the
error stopped in `raftlog.Status`, where nothing read it. A write that hangs was not noticed at all. The
coordinator replaced only nodes that etcd listed as dead, and this node was alive.

The `failing-disks` scenario missed it because it asks only whether clients are served while one disk fails,
which the other two replicas see to, and then heals the disk. It never read the status or added a second fault.

## What happens now

- A replica's disk has failed when no write has completed for 5 s although one was due. One rule covers errors and
  hangs. The time is counted in the replica's ticks, so a paused process does not blame its disk. The 2 s syncs
  of the `failing-disks` scenario count as slow, not failed.
- Such a replica does not campaign. If it leads, it hands over, but only while entries keep committing, which shows
  that a majority of the others can write. When every disk is full it keeps the lead, because it can still confirm reads.
- The node is not ready, and lists the problem `log_disk_failed`, with a metric and an alert.
- The coordinator asks the stream nodes once a second, and records the failed ones in the catalog. The planner
  treats them as it does dead nodes, so after another 6 s a spare takes each replica. New collections avoid them.
- A node on which nothing has been written for a second or two writes, syncs and removes a small file. So a node that has lost
  its replicas notices when its disk heals, and a spare with a bad disk is found before it is needed. A working
  replica writes five times a second, so a busy node never probes.

In one run on loopback with the leader's syncs hanging, the node reported the fault and had handed over after 5.2 s,
and the catalog named the spare in its place after 11.5 s.

## Options that we did not take

These were rejected by reasoning, and not measured.

- **Exit the process on a failed write**, as etcd does. Replacement would then need no new code. But a disk that fills
  on all three replicas at once would stop reads too, a hung write would still go unnoticed, and nothing restarts a node by itself.
- **Drain the node.** A drain belongs to the operator, covers every role of the node, and must not end by itself.
- **Publish the state in the node's etcd registration.** That would be a second quicker. But the list would be lost
  when etcd is rebuilt, and a gateway already edits the catalog when it places a collection.

## What is not covered

A node that restarts with a failed disk is taken off the list until it has failed for 5 s again. A disk that
completes one write every few seconds is never replaced; `ReplicaBehind` is the alert for that.

## As built at cluster version 38

These details were in the operator's manual, which now keeps only what an operator acts on.

Writes to that node's disk have failed or hung for 5 s, or a shard's folder there cannot be listed. It gives up its leads and gets no new replicas, and about 7 s later spare nodes take over its own. One that still works is moved only once its shard's other replicas do. With no spare, one more failure stalls its shards. It returns to service by itself when the disk works. Replace the disk only while `tidewater status` shows no stalled shard
