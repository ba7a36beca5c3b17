# Review of the fixes to the log and to force-recover

An independent review tried to break the fixes of bugs 5, 6, 7, 59, 60, 61, 70, 92, 101, 120 and 125.

## What it found

- A majority that was paused, or that got the store back during the command, acknowledged takedowns that were lost, and served a
  row that had been taken down. That is [bug 129](../bugs/bug-129-paused-majority-after-a-force.md), which is fixed.
- One that stays cut off from everything still does. That is [bug 131](../bugs/bug-131-majority-cut-off-from-everything.md).
- Reads stay refused when etcd's majority and a region's copies are lost with the log's. That is [bug 130](../bugs/bug-130-reads-without-a-coordinator.md).

## What held

- force-recover works when the lost machines are silent, and do not refuse connections (`test_force_recover_when_the_lost_machines_are_silent`).
- With the store failing, taking 1 s, or hanging for a shard's replicas, writes resumed within 0.6 s of a pause or a kill of the leader. The dead replica
  was replaced once the store was back. Writes then resumed within 0.3 s of a restart of every node. A node cannot start without the store, as before.
- The wall clocks of a gateway and of all stream nodes were stepped 24 times, either way, by 1 ms to 5 s, and the gateway's by an hour. None of 19,873 bounded and
  session queries and inserts failed, the slowest took 30 ms, and there was no election.
- `TestStorm` passed seeds 3,000 to 7,999. From seed 7,310,000 the simulator passed 600 seeds, and 150 of each variant, except seed 7,310,132 of `TestZones`.
  That one shows bug 91, and fails in the same way at 624ed7e.
- The tests of bugs 5, 60, 101 and 125 fail when their fixes are taken out. The two mutants whose text changed still plant the same bugs, and the simulator catches both.

## What it only read

It tried no variants of bugs 59, 60, 70, 92 and 120 on real processes, which [a later review](review-of-the-round.md) did. It accepted three limits that their files state. An interrupted force-recover
needs `--accept-data-loss` the next time, logs of 624ed7e have no record until they have a leader, and a checkpoint must fit in the free and reserved space.
