# Inserts that stall for less than the race window

## The problem

A shard lets an insert follow a delete of its key for 200 ms after the insert was sent, so that ordinary concurrent calls do not fail. An insert that stalled for less
could therefore undo a delete that was sent later and had been acknowledged ([bug 490](../bugs/bug-490-insert-stalls-under-0-2.md)).
A gateway's leases hide that when its process stalls, since they hold up the delete. A stateless gateway has none, and no lease covers an insert that waits in a queue which deletes pass.

Either the delete's reply must wait, or the insert must be refused.

## Options

Only the last was built. The others were rejected by reading, and have no measurements.

| Option | Why not |
|---|---|
| Hold every delete's reply for 200 ms | It refuses nothing new, but breaks P100's 150 ms for every delete |
| No window: any delete since an insert was sent stops it | Ordinary races would fail. So would relistings, since a gateway dates a call early by a reply's latency or a client's drift |
| A lease for each stateless gateway | Every delete would wait for every gateway, which that layout exists to avoid |
| Acknowledge the insert, and leave the row out | If the call was dated too early, a listing is lost with no error |
| Date requests by the kernel's times | They describe a connection's last bytes, so a later call on it hides an earlier one's wait |
| **Refuse after a stall, and hold the reply only for stalls too short to see** | Chosen |

## The choice

An insert that has waited for pacing, a throttled or busy shard, or a full window is `Strict`, in either layout. That costs deletes nothing.

In a cluster that has a stateless gateway, so is an insert that takes 40 ms to reach its replica, whatever the cause. The time counts from the start of any stall of the process that it may have waited for.
The process notes every 25 ms that it is running, so it cannot see much shorter stalls. A delete's reply is held for 50 ms, which outlasts those.
That wait also keeps a relisting 50 ms clear of its takedown, so `Strict` does not refuse it for a small error in its date.

A stalled attempt that must be challenged is first held until it is 220 ms old. Its age then carries the stall to the next attempt, at any gateway, and no message needed a new field.

## What stays concurrent

The 200 ms still cover an insert's time on the network before the gateway, a challenge, and the ordinary work of a gateway that holds leases.
