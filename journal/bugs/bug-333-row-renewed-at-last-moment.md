# Bug 333: A row that is renewed at its last moment is lost in a change of model

State: open

Found by: an independent reading of the project's records (K2).

## How it showed, and its likely cause

A renewal whose copy spans the old expiry and the switch is skipped, so a confirmed live listing is lost. By the code, spanning the expiry alone seems enough.

## Fix

None has landed. Any cause or fix above comes from reading the code.

## Tests

`test_K2_renewal_during_a_change_of_model`, expected to fail.
