# Bug 2165: An applied write with a retry ID is called refused by the quota that it used up

State: fixed

Found by: an independent test of users, roles and quotas.

## How it showed

An upsert with a retry ID applied, left its quota in debt, and lost its reply. pymilvus resent it until its timeout, and raised "refused: overloaded". Without a retry ID it rightly reports an unknown outcome.

## Cause

[`Date`](../../internal/api/milvus/sdkretry/age.go) does not mark a call with a retry ID as one that may be resent, since the shard will know. But the quota refuses it before any shard is asked, and [`report`](../../internal/api/milvus/retry.go) takes it for a first attempt.

## Fix

The cure of [bug 2084](bug-2084-refused-with-a-retry-id.md), which was made meanwhile, covers it.

## Tests

`test_applied_upsert_is_not_called_refused_by_a_quota` in [test_users_and_quotas_finds.py](../../test/regression/test_users_and_quotas_finds.py).
