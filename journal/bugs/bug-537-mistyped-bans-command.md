# Bug 537: A mistyped `bans` command exited with 0

State: fixed

Found by: an independent test of the operators' tools.

## How it showed, and its cause

`tidewater bans snyc` printed help and succeeded, so a scheduled job could copy no bans unnoticed. Cobra does not check the arguments of a command that only groups others.

## Fix

`bans` refuses any argument that is not one of its commands.

## Tests

`test_mistyped_bans_command_fails`.

## Cost

None.
