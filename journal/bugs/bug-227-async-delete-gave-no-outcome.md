# Bug 227: a failed delete of AsyncMilvusClient gave no outcome

State: fixed

Found by: an independent tester of the clients.

## How it showed

Every failed delete of `AsyncMilvusClient` 3.0.2 raised `ValueError("invalid literal for int()")`, so its caller could not tell a refusal from an unknown outcome.

## Cause

That client ignores the `Status` of a delete. It raised at all only because it expects a `report_value` in any `extra_info`.

## Fix

A failed delete's `report_value` is now the start of its reason, which is never a number. The client therefore raises by design, and its error quotes "refused" or "outcome unknown". That holds behind any proxy.

A gRPC status was tried first. It was dropped because 3.0.5 does read the `Status`, and would have raised gRPC's exception in place of the `MilvusException` that its callers catch.

## Tests

`test_failed_delete_of_the_async_client_gives_its_outcome`.

## Cost

None. With 3.0.2 the exception is still a `ValueError`.
