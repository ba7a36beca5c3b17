# Bug 101: a gateway that woke from a suspend served a deleted row

State: fixed

Found by: the independent review of 624ed7e.

## How it showed

A gateway's machine was suspended for 3 s, and a row was taken down meanwhile. A bounded query that reached the gateway as it woke returned the row.

## Cause

The gateway timed its leases on the monotonic clock, which stands still during a suspend. The leader's clock went on, and it stopped waiting.

## Fix

Each time the gateway reads its clock, it compares the wall clock with the monotonic one (`snapshot/suspend.go`). A step of 0.5 ms or more, either
way, counts as time spent suspended. It is added to the age of everything from before it: the lease, the proof that the lease is unrevoked (a grant or a
majority's vouching), the barrier behind a bounded or session snapshot, and the snapshot of a query that is under way. `CLOCK_BOOTTIME` would add nothing,
since the kernel moves the wall clock whenever it moves that.

The same mistake was in the detector of pauses, so inserts that a suspend had delayed counted as prompt, and undid takedowns.
It now reads the wall clock too.

The other time bounds were read, and left alone. A leader whose clock stands still waits longer for leases, and confirms every read with a majority.
The coordinator is fenced by the object store. Leases on views and iterators' pins only decide when a read fails.

If a hypervisor stops every clock of a machine and corrects none before it runs again, nothing on that machine can tell that time has passed.
Strong queries are right even then.

## Tests

`TestClockReportsEachStepOfTheWallClockOnce` and `TestSuspensionAgesLeasesAndSnapshots` in `internal/cluster/shardclient`. `TestSuspendedMachines` suspends every kind of
node in the simulator. On real processes: `test_suspended_gateway_serves_no_deleted_row` and `test_late_insert_from_suspended_gateway`.

## Cost

A query reads both clocks instead of one; this was not measured. After a true step of a gateway's wall clock, its queries wait for one barrier, and for a
second its writes are checked as after a pause.

## Review

See the [review of the log](../reviews/review-of-the-log.md).
