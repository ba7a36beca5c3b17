# Bug 403: A lift that is acknowledged during an alias switch is lost

State: fixed

Found by: an independent test of a marketplace's work (M12).

## How it showed

Keys whose bans were lifted by the alias during a switch were banned again after it.

## Cause

A lift went to one collection by its ID, with no name and no epoch, after the switch had copied the bans.

## Fix

A lift is sent as any other write is. It also goes to the collection's heirs and successor, and it follows its name if that moves.

## Tests

`test_M12_lift_during_a_switch`.

## Cost

A lift takes two more round trips while its collection forwards bans. Repeating a lift writes its record again.
