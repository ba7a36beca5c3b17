# Bug 2200: A change of password was skipped under a retry ID that another had used

State: fixed

Found by: an independent test of the cures for resent calls and false refusals. The build before them did not have it.

## How it showed

Two changes of one user's password, to different passwords, bore the same retry ID. The second succeeded, and changed nothing.

## Cause

[`changePassword`](../../internal/api/milvus/users.go) identifies a call by its user alone, so the catalog's record of the first passes for the second's.

## Tests

`test_another_password_under_the_same_retry_id_is_not_skipped`.

## Fix

If a retry ID has been used for a password, a membership or a grant that is not now as the call asks, the call ends as unknown, and never as a success.
