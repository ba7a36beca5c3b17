# Bug 444: The guide's relisting can undo a forwarded takedown

State: fixed

Found by: an independent test of a marketplace's work (M9).

## How it showed, and its cause

- What: the guide says to relist "with a plain upsert in both collections". A takedown acknowledged between the two upserts is undone by the second, and the row shows at the switch.
- Promises: P127, P201. Trigger: plain use; the window is the time to embed. It is kin to K8, but here the guide prescribes the unsafe write.
- Repeats: 5 of 5. Control 5 of 5.
- Cause: the recipe. role/stream/shard/edit.go findTakenDown skips any deleted key, so no conditional relisting exists.

## Fix

A conditional copy can now list a key again if its original lives, so the guide needs no plain upsert. For a program that still sends one, the switch deletes the row if the old collection has taken it down. See [the design](../api/change-of-model.md), which has its costs and limits.

## Tests

`test_M9_takedown_of_a_relisted_key_during_a_change_of_model` and `test_a_copy_follows_its_original`.
