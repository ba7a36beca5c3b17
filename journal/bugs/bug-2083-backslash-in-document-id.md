# Bug 2083: LlamaIndex's delete left a document whose ID has a backslash

State: fixed

Found by: an independent test of the clients (C8).

## How it showed

`delete(r"data\notes.txt")` returned normally and deleted nothing.

## Cause

The store pastes the ID into `doc_id in ["..."]`, where `\n` is an escape. Only lists of primary keys were checked for that.

## Fix

[`checkPastedValues`](../../internal/api/milvus/sdkfilter.go) refuses a query or delete of that form, on any text or dynamic field, if a live row has the text as it was pasted and the filter would miss it. Reading the text both ways would delete rows that a hand-written filter did not name.

## Tests

`test_backslash_in_a_pasted_list_of_documents`.

## Cost

One more scan, only for a bare list with a backslash. LlamaIndex now raises an error, and such a document must be deleted with a template.
