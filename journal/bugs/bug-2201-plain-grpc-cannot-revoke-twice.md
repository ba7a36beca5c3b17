# Bug 2201: Plain gRPC could not revoke a privilege on a second collection

State: fixed

Found by: an independent test of the cures for resent calls and false refusals. The build before them did not have it.

## How it showed

After one revocation, a plain gRPC call that revoked or granted the same privilege on another collection was stopped as a retry. So was any second change of a password.

## Cause

[A grant](../../internal/api/milvus/grants.go) is known by its role and privilege alone, and any earlier removal of that subject stops a call that cannot be challenged.

## Tests

`test_plain_grpc_changes_rights_after_another_change`.

## Fix

A revocation is recorded under its own words and under its scope, so other collections' do not count. One that nothing dates is never stopped.
