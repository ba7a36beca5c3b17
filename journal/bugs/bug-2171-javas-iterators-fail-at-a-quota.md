# Bug 2171: Java's iterators fail at a quota, where the guide says that the SDK backs off

State: open

Found by: an independent test of users, roles and quotas.

## How it showed

Under a quota, `queryIterator` and `searchIteratorV2` threw code 8 part of the way through. Plain queries backed off and succeeded.

## Cause

Not traced in the SDK. Its iterators seem to look at a page's `Status` outside its loop of retries.

## Fix

None has been tried. Correct [the guide](../../docs/operate/quotas.md), or hold such a page until the quota allows it. The guide is also wrong about milvus-sdk-go 2.4, which does retry.

## Tests

`test_java_backs_off_from_a_quota` in [test_users_and_quotas_finds.py](../../test/regression/test_users_and_quotas_finds.py).
