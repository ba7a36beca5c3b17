# Bug 226: a takedown by a cached name of the key was confirmed and removed nothing

State: partly fixed. The rest is [bug 236](bug-236-former-key-that-is-now-a-field.md).

Found by: an independent tester of the clients.

## How it showed

One process dropped a collection and created it again with another name for its key. In another, pymilvus's `delete(ids=[1])` returned with no error, and the row stayed.

## Cause

pymilvus makes the filter `id in [1]` from a schema that its process has cached, and a delete does not say which. In the new collection `id` was a dynamic field, which no row had.

## Fix

The catalog's record of a drop has the name of the collection's key, and a new collection keeps the other names that it finds there for its own name. A pymilvus delete or query that has the form of a list of ids,
and names one of those, is refused if one of its values is a live key. Otherwise it is a filter on that field, as before.

## Tests

`test_takedown_after_another_process_renamed_the_key` and `TestFormerKeys`.

## Cost

The catalog has two new fields. Such a call makes one more read. A filter of that exact form that was written by hand needs parentheses if one of its values is also a live key.
