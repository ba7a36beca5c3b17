# Bug 2080: Behind nginx, the Go client's conditional write lost its condition

State: fixed

Found by: an independent test of the clients (C1).

## How it showed

With nginx 1.22, `grpc_pass` and default settings, `InsertIfUnchanged` brought back a row that had been taken down, and `DeleteIfUnchanged` erased one that had been rewritten.

## Cause

The client sent the header `if_unchanged_since`, and nginx silently drops names with underscores. `DeleteVersioned` had the same fault with `write_condition`, and a gateway of 9f9d0494 took it for a plain delete.

## Fix

The [client](../../client/conditional.go) now gives the condition as `client-request-id`, which 9f9d0494 reads too. A delete's version goes in a field of the request, which no proxy can drop and which 9f9d0494 refuses. The guide gives gRPC callers the request ID.

Three cures were weighed by reading and not built. A new header with hyphens would be ignored by older gateways. Sending it beside the old one loses the condition behind nginx during an upgrade. A reply that confirms the condition comes after the row is back.
No other header that the server reads has an underscore, except `client_request_id`, which is [bug 2095](bug-2095-request-id-behind-nginx.md). Replies carry everything in their bodies.

## Tests

`test_conditions_get_through_a_real_proxy` runs nginx and HAProxy. `TestConditionsAreSafeFromNginxAndFromTheLastRelease` checks what the client sends.

## Cost

Programs must be built again with the new client. The server cannot see an older one's dropped header.
