# Bug 2160: A resent reset of a password undoes a later change

State: fixed

Found by: an independent test of users, roles and quotas.

## How it showed

An admin reset a password with pymilvus. The reset applied, and its connection broke. The user then chose her own password, which was confirmed. The SDK resent the reset, so the replaced password logged in again, and hers did not.
A resent `revoke_role` likewise undid a later `grant_role`, and the user's takedowns were refused. Each of these calls waits 1.6 s after it has applied, so a broken connection is likely to find it so.

## Cause

[`removeAccess`](../../internal/api/milvus/users.go) tests a call's age only if it drops a user or a role. The catalog does not say when a password, a membership or a grant was set.

## Fix

The catalog records the version in which a password was set, a user last gained a role, and a grant was made. A removal that may be older is stopped, as a drop is.
A call that nothing dates, such as plain gRPC's, still applies: stopping those refused honest revocations on a slow connection, which is worse.

A change of password costs one more comparison of a hash, to let its own repeat succeed.

## Tests

`test_resent_reset_of_a_password_undoes_no_later_change` and `test_resent_revocation_undoes_no_later_grant` in [test_users_and_quotas_finds.py](../../test/regression/test_users_and_quotas_finds.py).
