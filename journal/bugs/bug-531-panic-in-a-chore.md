# Bug 531: A panic in a chore ends each coordinator in turn

State: fixed

Found by: an independent review of the design.

## How it showed, and its cause

By reading; no trigger is known. Nothing recovered from a panic in the coordinator's chores or a gateway's purger. They read shared records, so one bad record could have ended every node that took over the work.

## Fix

Every chore runs under `Monitor.Supervise`, which reports a panic and starts the chore afresh, after a pause that grows to 30 s. The goroutines that read takedowns and old catalogs pass their panics to their owner.
A purge that panics is reported, and tried again in the next round. The loop that starts the chores is still fatal, as is other [shared code](../handoff/panics.md).

## Tests

`test_chores_that_panic_end_no_coordinator`.

## Cost

A chore that always panics at one record does not reach those after it. `tidewater status` shows the panic.
