# Bug 228: a resent create or load undid a later drop or release

State: fixed

Found by: an independent tester of the clients.

## How it showed

The reply to pymilvus's `create_collection`, `create_index` or `load_collection` was lost. Somebody dropped the collection or the index, or released the collection, and the SDK then resent the call. The drop or the release was undone. No row was lost.

## Cause

Only the calls that remove something were tested for being resent or late.

## Fix

The three calls take the same tests, if they would undo a removal that the catalog has on record. One that finds its work already done is not tested. The exception is a pymilvus `create_index` with no retry ID, which is
[bug 229](bug-229-resent-create-index.md).

## Tests

`test_resent_create_after_a_drop`, `test_resent_load_after_a_release`, and `test_resent_create_index_after_a_drop` with a retry ID. They use pymilvus; Node and Go go through the same guard.

## Cost

A pymilvus load after a release, or a create of a name that may have been dropped, is challenged, which takes about 120 ms. A `create_collection` with `_async=True` cannot answer, and needs a retry ID, as in [bug 155](bug-155-relisting-that-cannot-be-challenged.md).
A retry of such a call by pymilvus or Go fails with an unknown outcome even if the removal came before its first attempt, and a new call then succeeds. Once the catalog has forgotten a drop, any name may have been dropped.
The note of the last release or drop of an index may now have a version.
