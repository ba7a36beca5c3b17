# Bug 658: an older pymilvus cannot delete by ids once a collection has a Timestamptz or a Geometry

State: fixed

Found by: an independent test of the clients.

## How it showed

After such a field was added, `delete(ids=...)` by pymilvus 2.5.18 or 2.4.15 raised "is not a valid DataType" and left its row.
In 2.5.18 and 2.6.2, `get` and both iterators fail too. Go SDK 2.4's reads of `*` fail with "unsupported data type 26".

## Cause

Those pymilvus calls describe the collection first. The fix of bug 558 changes the type in the replies to reads, but not in the description, and not for Go.

## Fix

Such a field is described as a VarChar to a pymilvus that would reject its type, and a VarChar column is accepted for it. 2.5.18 and 2.6.2 know Geometry, so they still see it. Go SDK 2.4 is sent both types as text.

## Tests

`test_takedown_by_an_older_pymilvus_beside_a_newer_type`. Also `test_older_pymilvus_writes_and_gets_a_newer_type`.

## Cost

A schema that those releases copy from a description has a VarChar there. A release of 2.5 or 2.6 that predates Geometry was not tested, and gets no allowance for it.
