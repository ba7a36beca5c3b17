# Review of the fixes for clocks, drops and retry IDs

An independent review tried to break the fixes of bugs 30, 31, 35, 36, 38, 46, 67, 107 and 132.

## What it found and fixed

**One client could block everybody's takedowns (67).** About 6,000 calls a second with long-lived retry IDs fill a shard's table, and
nothing in it then expires for up to a minute or so. Every delete from Node or with a retry ID was refused meanwhile, against promise 13.
On a real cluster whose limit was cut to 8,192 IDs, with 32 threads flooding one gateway, another client's deletes failed after 5 s through both gateways.
Deletes that find no room are now paced by a token bucket, which keeps the number of IDs bounded. In the same trial all eight succeeded, the slowest in 1.5 s.
The full size was not tried on real processes. `TestAFloodOfRetryIDsSlowsDeletesButDoesNotStopThem` fails without the fix.

**A drop that was resent over an hour later destroyed the new collection (35, 36).** That was so for pymilvus with no timeout, as after its machine was
suspended, and for Go once the catalog had forgotten the drop. A call that nothing dates now counts as older than every drop.
The cost is that a pymilvus drop or release with `retry_on_rate_limit=False` needs a `timeout` if it may repeat an earlier one. Its error says so.
`TestAPymilvusDropWithNoTimeoutMayBeOfAnyAge` fails without the fix.

**A new replica's first messages could still keep its clock back for a minute (107).** If those of both peers had been held up, they outvoted
its own clock, and the right time then looked like a step forward. It now follows at once if the majority comes round to its own time within a minute.
This was shown only by `TestFirstMessagesThatWereHeldUpDoNotKeepTheClockBack`, not on real processes.

## What remains

- With two replicas taking 2 s to sync, bounded queries wait 1.3 s where they waited 0.05 s (46). The old answers bore timestamps beyond their bound, so the fix stays, and the guarantees record the cost.
- `TestZones` with seed 289257154 fails in the same way with the fix of bug 46 turned off. A zone is partitioned for 24 ms, and its leader then revokes the other zones' leases. That is bug 91.
- The limits that bugs 30 and 31 state were not attacked: a step of under a second, and most clocks going back by over five minutes.

## The checks that changed

- The history checker's race went from 500 ms to the documented 200 ms, or 250 ms for Node, which only forbids more. The workload's takedown comes after 350 ms instead of 550, so it is
  closer to that limit, and no longer tries the longer delay on purpose. Its coverage goal moved with it. A chance failure needs a client to stall for over 100 ms between noting a call's time and stamping it.
  `every-workload` passed five times of five on two cores.
- `TestAMarkedRetryDropsOnlyWhatIsOlderThanItsCall` now stops a retry whose name has a drop of any age, where it let one through to an hour-old collection. That refuses more, and destroys less.
  Its case for a fast clock went with the use of clocks.
- The mutant "forget retry IDs at an election" is caught by 11 of the simulator's first 12 seeds.
- No limit, seed or assertion of the simulator, the fault suite or the fuzzer became weaker. The fuzzer's model changed with the meaning of a null JSON field.
