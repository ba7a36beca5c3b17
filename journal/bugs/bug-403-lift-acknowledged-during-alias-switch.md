# Bug 403: A lift that is acknowledged during an alias switch is lost

State: open

Found by: an independent test of a marketplace's work (M12).

## How it showed, and its likely cause

- What: keys lifted by the alias are banned again after the switch.
- Promises: P106, P128. Trigger: no fault; a store whose requests take 30 ms.
- Repeats: 5 of 5. Control 5 of 5.
- Cause: role/gateway/bans.go Lift writes by collection ID, to no heir and with no BeforeEpoch. AlterAlias has already run copyBans.
- Fix: send lifts by name, to BanHeirs and the successor too.

## Fix

None has landed. Any cause or fix above comes from reading the code.

## Tests

`test_M12_lift_during_a_switch`, expected to fail.
