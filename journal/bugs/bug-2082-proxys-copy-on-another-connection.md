# Bug 2082: A proxy's copy of the Go client's write applied again

State: fixed

Found by: an independent test of the clients (C3).

## How it showed

A copy of `DeleteWhere` that went to another gateway erased a later listing, and one of `InsertNew` stored a second row. `Truncate` did the same.

## Cause

The hash that names an attempt held the caller's key. For a caller with no identifier that is its connection's address, which the copy does not share.

## Fix

[`HashSending`](../../internal/api/milvus/sdkretry/guard.go) leaves the address out, as it always has for REST.

## Tests

`test_proxys_copy_of_a_go_clients_write_at_another_gateway`.

## Cost

Two plain gRPC callers that send the identical write with the same send time and no nonce now look like a call and its copy. If they conflict, one gets "outcome unknown".
