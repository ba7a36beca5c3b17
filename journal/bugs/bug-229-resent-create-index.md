# Bug 229: a create_index that pymilvus resends undoes a later drop_index

State: fixed

Found by: an independent tester of the clients.

## How it showed

As in [bug 228](bug-228-resent-create-or-load.md): the reply was lost, somebody dropped the index, and the SDK's retry created it again. No row is lost.

## Cause

A pymilvus retry has the same bytes as a new call. Only a challenge tells them apart.

## Fix

A collection keeps a digest of each index that was dropped, and a `create_index` is taken for a possible retry only if it equals one of those. A changed index is not challenged, whatever the SDK.

This had been left open on the argument that a challenge would make `create_index` with `_async=True` fail for good once any index had been dropped.
An independent tester pointed out that the usual reason to drop an index is to create a different one.

## Tests

`test_resent_create_index_after_a_drop` and `test_a_changed_index_needs_no_challenge`.

## Cost

Creating the very same index again takes pymilvus about 120 ms longer, and needs a retry ID with `_async=True`. After 64 different indexes have been dropped, so does every index.
