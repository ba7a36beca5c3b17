# Bug 671: A release undoes a delete by filter that was forwarded to the restored collection

State: fixed

Found by: an independent test of the operator's tools.

## How it showed

A restored collection holds a row of a seller, and is made its original's successor. The seller is deleted by filter in the original, which removes their other rows from both. A release then brings the held row back.

## Cause

`NoteDeleteByFilter` is called only for the collection that the client named. A forward carries keys, and no filter.

## Fix

A delete by filter also stores its filter in a restored successor, as that one's schema reads it. If it names a field that the successor lacks, it says nothing of the held rows, and is not stored.

## Tests

`test_release_undoes_no_forwarded_delete_by_filter`.

## Cost

Such a delete waits up to a second more for the store.
