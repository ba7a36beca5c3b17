# Bug 810: A spare alias that moves to the old collection makes the live one count as its copy

State: fixed

Found by: an independent test of the core.

## How it showed

The new collection takes the old one's name by a rename. Its alias `standby` then moves to the old one. No node fails.
A row is taken down, and a queued upsert with a `write_condition` brings it back. If `standby` moves again, a key that was listed anew since the switch is deleted.
Neither happens if the alias stays.
That breaks P125, P201 and P14.

## Cause

`NoteSwitch` takes any name that passes to the original for a switch back (bugs 673 and 743). `OriginalOf` goes by aliases alone, so it makes the retired collection the original of the one in use, which still has the name that it took.

## Fix

A name that passes to the original is a switch back only if the successor keeps no other name that it took from it. Any later switch is still checked, as in bug 865.

## Tests

`test_queued_write_spares_a_takedown_once_the_old_collection_has_the_spare_alias` and `test_moving_a_spare_alias_deletes_no_live_listing`.

## Cost

While only some names have gone back, copies are ordinary partial updates, and a switch only refuses.
