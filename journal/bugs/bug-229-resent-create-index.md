# Bug 229: a create_index that pymilvus resends undoes a later drop_index

State: open

Found by: an independent tester of the clients.

## How it showed

As in [bug 228](bug-228-resent-create-or-load.md): the reply was lost, somebody dropped the index, and the SDK's retry created it again. No row is lost.

## Cause

A pymilvus retry has the same bytes as a new call. Only a challenge tells them apart.

## Fix

None has been made. The guard of bug 228 can challenge the call, but `create_index` with `_async=True` is never resent, and so could not answer. It would fail for good in any collection that has had an index dropped.
These two histories send the same requests: a create whose reply is lost, a drop, and the retry; and a create, a drop, and a new create with `_async=True`. The second is how an index is changed, so refusing it was judged worse than the bug.

A [retry ID](../../docs/compatibility.md#retry-ids) prevents it.

## Tests

`test_resent_create_index_after_a_drop` with no retry ID, which is expected to fail.

## Cost

None.

## Review

An independent tester found the argument weak. A changed index has other bytes, so only a request that equals the dropped index's creation needs a challenge. That has not been tried.
