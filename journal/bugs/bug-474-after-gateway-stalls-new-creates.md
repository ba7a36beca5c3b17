# Bug 474: After a gateway stalls, new creates, renames and switches are refused as retries

State: open

Found by: an independent reading of the project's records (K34).

## How it showed, and its likely cause

After a stall, an honest create, rename, alias switch or change of property is refused as a retry, even from the Go client.

## Fix

None has landed. Any cause or fix above comes from reading the code.

## Tests

`test_K34_new_call_that_waits_for_a_stalled_gateway`, `test_K34_new_calls_just_after_a_stall`, expected to fail.
