# Bug 665: after one call times out, the Go SDK's structs go on losing a field that was added

State: open

Found by: an independent test of the clients.

## How it showed

A field was added. Go SDK 2.6.2's next write timed out, since its reply was lost. A later write of another row was acknowledged, and stored a null for the field.
That takes a timeout of under 500 ms, or an application that makes the failed call again.

## Likely cause

`requireRefresh` takes the client to have dropped its cache, though the mismatch never reached it. It does so at once if the deadline is short, and otherwise when the application's repeat passes for the SDK's restart.
That gateway never tells the client again. See bug 575.

## Tests

`test_go_sdk_writes_an_added_field_after_a_call_has_timed_out`, which is expected to fail.
