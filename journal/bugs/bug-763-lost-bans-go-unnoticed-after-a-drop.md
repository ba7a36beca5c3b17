# Bug 763: A lost file of bans goes unnoticed when a dropped collection's name is taken

State: fixed

Found by: an independent test of the fixes of imports and restores.

## How it showed

Both copies of a file of c's bans are lost. c is dropped, and another collection is renamed to c. Both calls succeed, and the banned key can be written.

## Cause

Bug 688's check ran only when a live collection gave up a name. The copy for the next holder did not read the counts.

## Fix

A rename, a new alias and a new collection check every ledger of a free name that they copy, and are refused while one is short.
Its counts are compared with all the name's bans, so a sync under the free name repairs it. Other bans that are imported there can hide a loss in the same way (bug 497).
A drop is never refused for this. That of a renamed collection leaves the name linked to the short ledger, in place of copying it.

## Tests

`test_lost_bans_are_noticed_when_a_dropped_collections_name_is_taken` and `test_sync_frees_the_name_of_a_renamed_collection_that_lost_bans_before_its_drop`.

## Cost

Each of those calls lists a few more folders, and reads a ledger that has counts once more.
