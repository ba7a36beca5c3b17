# Bug 665: after one call times out, the Go SDK's structs go on losing a field that was added

State: fixed

Found by: an independent test of the clients.

## How it showed

A field was added. Go SDK 2.6.2's next write timed out, since its reply was lost. A later write of another row was acknowledged, and stored a null for the field.
That takes a timeout of under 500 ms, or an application that makes the failed call again.

## Cause

`requireRefresh` takes the client to have dropped its cache, though the mismatch never reached it. It does so at once if the deadline is short, and otherwise when the application's repeat passes for the SDK's restart.
That gateway never tells the client again. See bug 575.

## Fix

A client that has dropped its cache must describe the collection before it writes again. It is now trusted only for calls that it sent after such a description, which must follow the mismatch. Any gateway may see any of the three calls.

## Tests

`test_go_sdk_writes_an_added_field_after_a_call_has_timed_out`. `TestUnstampedRowsThatLackAColumnAreRestartedOnce` covers two gateways.

## Cost

A description by that SDK may take two calls between gateways, if the name has had another schema.

One history has the same requests as a restart: the reply is lost, and the application itself describes the collection and then repeats the write. With a timeout under 500 ms, any write counts as that repeat.
The SDK's `DescribeCollection` does not fill its cache, so the field is still lost there ([bug 801](bug-801-described-before-a-repeat.md)). Refusing it would refuse every struct that really lacks the field. Write columns, or make a new client once a field is added.
