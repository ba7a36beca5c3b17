# Bug 2169: Node's hasCollection says that a collection does not exist when it is refused

State: open

Found by: an independent test of users, roles and quotas.

## How it showed

With a password that was no longer valid, `hasCollection` returned a status of success and the value false.

## Cause

The SDK takes any failed `Status` of `DescribeCollection` for absence. [`pageStatus`](../../internal/api/milvus/nodepage.go) makes it throw only for queries.

## Fix

None has been tried. Fail Node's description with a gRPC status, unless the collection is not found.

## Tests

`test_node_takes_no_refusal_for_a_missing_collection` in [test_users_and_quotas_finds.py](../../test/regression/test_users_and_quotas_finds.py).
