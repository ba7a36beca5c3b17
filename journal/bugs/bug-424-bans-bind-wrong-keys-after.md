# Bug 424: Bans bind the wrong keys after the key's type changes

State: open

Found by: an independent reading of the project's records (K10).

## How it showed, and its likely cause

A restore silently turns `deletes_are_bans` off. A ban of 7 does not bind "7" after the key's type changes; a ban of 0 binds "".

## Fix

None has landed. Any cause or fix above comes from reading the code.

## Tests

`test_K10_bans_across_a_change_of_the_keys_type`, expected to fail.
