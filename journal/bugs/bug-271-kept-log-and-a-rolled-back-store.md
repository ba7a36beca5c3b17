# Bug 271: a node without the stream role accepted a rolled-back store, and deleted a log with acknowledged rows

State: fixed

Found by: an independent review.

## How it showed

A stream node was restarted without that role, and kept its log. The store was then rolled back and used, so that its catalog reached the same version by another history.
The node started, took its log for that of a dropped collection, and deleted it with an unsealed row in it.

## Cause

A folder's identity records the catalog's version and that version's random nonce, which tells two histories apart. Only a node with the stream role recorded the nonce, but it is the logs that need it.

## Fix

Every node that has logs records the nonce, and one whose identity lacks it adds it at the start. Recording it on all nodes would cost each of a thousand query nodes a read of the store at every change of the catalog, and they have nothing to lose.

## Tests

`test_kept_log_beside_a_store_that_was_rolled_back_and_used`, and a case of `TestAFolderStartsOnlyWithItsOwnStoreAndAddress`.

## Cost

None.
