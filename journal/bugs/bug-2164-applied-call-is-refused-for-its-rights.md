# Bug 2164: A call that applied is called refused when its retry lacks the rights

State: open

Found by: an independent test of users, roles and quotas.

## How it showed

An insert applied, and its reply was lost. The user's role was revoked, or her password rotated. pymilvus resent the insert, and raised "refused: permission denied", with the row stored.
A broken connection alone does it to a user's change of her own password, and to `create_user`, which says that the user exists. The guarantees say "refused" only if no attempt can have applied.

## Cause

[`dependsOnTiming`](../../internal/api/milvus/retry.go) takes a denial for a fault of the request, but rights change between attempts. And [`conclude`](../../internal/api/milvus/endpoint.go) allows for earlier attempts only at calls that carry rows or filters.

## Fix

None has been tried. Keep the code 1400, but report an unknown outcome if the SDK may have resent the call. Let `create_user` succeed if the user has that password.

## Tests

`test_applied_insert_is_not_called_refused_after_a_revocation` and `test_applied_change_of_a_user_is_not_called_refused` in [test_users_and_quotas_finds.py](../../test/regression/test_users_and_quotas_finds.py).
