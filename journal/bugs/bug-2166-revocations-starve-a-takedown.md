# Bug 2166: Other users' revocations keep a takedown by filter from ending

State: open

Found by: an independent test of users, roles and quotas.

## How it showed

The oldest collection had 200,000 rows. A delete by filter took 4 s, and a search of 800 vectors 2 to 5 s. While a script revoked an unrelated role again and again, both timed out after 25 s, and the row stayed live.
A user with no privilege can do the same by changing her own password. No caller should be able to hold up others' deletes and searches.

## Cause

[`RevokeAccess`](../../internal/role/gateway/access.go) raises the oldest collection's epoch. [`find`](../../internal/api/ops/delete_filter.go) and [`checkEpoch`](../../internal/api/milvus/collection.go) then discard a finished read, and begin again. One that takes longer than a revocation never ends.

## Fix

None has been tried. Keep the answer if the new definition differs only in its epoch, or count revocations apart from it.

## Tests

`test_takedown_by_filter_outlasts_other_users_revocations`, which slows the scan with a failpoint, in [test_users_and_quotas_finds.py](../../test/regression/test_users_and_quotas_finds.py).
