# Bug 492: The test of mending a missing delta and base failed once, for no known cause

State: open

Found by: an independent reading of the project's records (K43).

## How it showed, and its likely cause

`test_missing_delta_and_base_are_mended_for_every_role` failed in later CI. The test is here too, so it **probably applies**. It may mean lost rows.

## Fix

None has landed. Any cause or fix above comes from reading the code.

## Tests

None yet.
