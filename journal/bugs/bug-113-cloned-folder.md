# Bug 113: a stream node on a copy of another's folder never caught up

State: fixed

Found by: the independent review of 624ed7e.

## How it showed

A machine that was made from another's image started with its logs. It never became ready, while `tidewater status` exited with 0.

## Cause

As in [bug 62](bug-062-folder-under-a-new-address.md): it took the other replica's identity from the log.

## Fix

That of bug 62. The node refuses to start, and names the address that the logs belong to.

## Tests

`TestAFolderStartsOnlyWithItsOwnStoreAndAddress` and `test_stream_node_on_a_cloned_folder`.

## Cost

Such a node exits until its folder is emptied.

## Review

See the [independent review](../reviews/review-of-the-store.md) for what it tried, found and changed.
