# Bug 575: the Go SDK's structs lost a field that had been added

State: fixed

Found by: an independent test of the clients.

## How it showed

Once Go SDK 2.6.2 had used a collection, its writes of structs were acknowledged and lost any field that was added since. With dynamic fields they kept being refused.

## Cause

It builds rows by its cached schema, and sends them with no schema time. So it was never told of a mismatch, as Java is (bug 408).

## Fix

If such rows lack a column, and their collection's name may have had another schema, the call is told of a mismatch once it has passed the guard. The SDK drops its cache and restarts the call.
The restart is known by its keys and vectors at any gateway, which then trusts the calls that the client sends after it. Telling every such call would fail the structs that really lack the field.

## Tests

`test_go_sdk_writes_a_field_that_was_added`, `test_go_sdk_goes_on_writing_after_a_field_is_added` and `TestUnstampedRowsThatLackAColumnAreRestartedOnce`.

## Cost

Such a write takes 200 ms longer, once for each client, gateway and schema. With a shorter timeout that one call fails.
Only 2.6.0 to 2.6.2 are told, and only 2.6.2 was tested. An earlier release may not restart a call at all.
