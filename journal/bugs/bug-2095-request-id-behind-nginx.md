# Bug 2095: nginx drops the request ID of pymilvus 2.4 and Java

State: open

Found by: an independent test of the clients (C1).

## How it showed

Behind nginx with its default settings, a conditional delete by pymilvus 2.4.15 erased a row that had been rewritten. The Java SDK's classes have the same header, so its retry IDs and reasons are lost too.

## Cause

Those SDKs name the header `client_request_id`, and nginx drops names with underscores.

## Fix

None was found. What arrives from Java is exactly a call with no request ID. What arrives from pymilvus 2.4 is exactly a call by a plain Python stub, since that SDK also stops sending its identifier.
Neither SDK sends any other header with an underscore, whose absence would show the loss, and nginx adds none of its own. These were weighed by reading, and not built:

- Refusing every write by a Python stub that has no identifier and no request ID. That breaks plain gRPC callers, and does nothing for Java.
- Recognising nginx by its HTTP/2 settings. They do not show whether it passes underscores, so every Java write through it would be refused.

`underscores_in_headers on;` prevents it, and the guides now say so.

## Tests

`test_condition_of_pymilvus_2_4_behind_nginx` is expected to fail.
