# Bug 310: a retry undid a takedown once a dropped collection's name had passed to another

State: fixed

Found by: an [independent review](../reviews/review-of-edits-and-names.md). No release had it.

## How it showed

An insert applied, and its reply was lost. The row was deleted, the collection was dropped, and another was renamed to its name or given it as an alias. pymilvus then resent the insert, and the row showed again.

## Cause

A drop records no move, because a collection that is created under the name inherits the record of last writes. One that already exists does not.

## Fix

A rename or a new alias records a move for the drop that freed the name. Recording one at every drop would have let scratch collections push the real moves out of the catalog.

## Tests

`test_a_retry_after_a_drop_and_a_rename`.
