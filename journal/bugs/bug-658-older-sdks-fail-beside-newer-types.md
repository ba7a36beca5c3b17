# Bug 658: an older pymilvus cannot delete by ids once a collection has a Timestamptz or a Geometry

State: open

Found by: an independent test of the clients.

## How it showed

After such a field was added, `delete(ids=...)` by pymilvus 2.5.18 or 2.4.15 raised "is not a valid DataType" and left its row.
In 2.5.18 and 2.6.2, `get` and both iterators fail too. Go SDK 2.4's reads of `*` fail with "unsupported data type 26".

## Likely cause

Those pymilvus calls describe the collection first. The fix of bug 558 changes the type in the replies to reads, but not in the description, and not for Go.

## Tests

`test_takedown_by_an_older_pymilvus_beside_a_newer_type`, which is expected to fail.
