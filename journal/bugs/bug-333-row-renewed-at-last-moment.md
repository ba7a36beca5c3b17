# Bug 333: A row that is renewed at its last moment is lost in a change of model

State: fixed

Found by: an independent reading of the project's records (K2).

## How it showed, and its cause

A renewal whose copy spans the old expiry and the switch is skipped, so a confirmed live listing is lost. By the code, spanning the expiry alone seems enough.

## Fix

A copy that has the version of a live original replaces an expired or purged row, and the switch waits for it. See [the design](../api/change-of-model.md), which has its costs and limits.

## Tests

`test_K2_renewal_during_a_change_of_model`, which now allows a refusal that names the key, and `TestAChangeOfModelKeepsEveryRow`.
