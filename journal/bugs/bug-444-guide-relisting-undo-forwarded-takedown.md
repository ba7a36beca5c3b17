# Bug 444: The guide's relisting can undo a forwarded takedown

State: open

Found by: an independent test of a marketplace's work (M9).

## How it showed, and its likely cause

- What: the guide says to relist "with a plain upsert in both collections". A takedown acknowledged between the two upserts is undone by the second, and the row shows at the switch.
- Promises: P127, P201. Trigger: plain use; the window is the time to embed. It is kin to K8, but here the guide prescribes the unsafe write.
- Repeats: 5 of 5. Control 5 of 5.
- Cause: the recipe. role/stream/shard/edit.go findTakenDown skips any deleted key, so no conditional relisting exists.
- Fix: in the guide, write v2 first, or use if_unchanged_since with a v2 snapshot from before the v1 upsert (the test must then follow the new recipe). Or see "One fix" below.

## Fix

None has landed. Any cause or fix above comes from reading the code.

## Tests

`test_M9_takedown_of_a_relisted_key_during_a_change_of_model`, expected to fail.
