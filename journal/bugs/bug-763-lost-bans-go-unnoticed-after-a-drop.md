# Bug 763: A lost file of bans goes unnoticed when a dropped collection's name is taken

State: open

Found by: an independent test of the fixes of imports and restores.

## How it showed

Both copies of a file of c's bans are lost. c is dropped, and another collection is renamed to c. Both calls succeed, and the banned key can be written.

## Likely cause

Bug 688's `checkBansWhole` runs only when a live collection gives up a name. The copy for the next holder does not read the counts.

## Tests

`test_lost_bans_are_noticed_when_a_dropped_collections_name_is_taken`.
