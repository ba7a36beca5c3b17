# Bug 559: a partial update by pymilvus 2.4 or 2.5 revives deleted rows and wipes other fields

State: open

Found by: an independent test of the clients.

## How it showed

`upsert(..., partial_update=True)` with keys and vectors brought back a deleted row, and removed a live row's dynamic field.

## Cause

Those releases accept the argument and never send it, so the call arrives as a plain upsert. Compare bugs 329 and 463.

## Why it is open

Two histories have the same bytes. In each, a row is deleted and the client upserts its key, once with `partial_update=True` and once without.
The requests and metadata of 2.4.15 and 2.5.18 were recorded where they enter gRPC, and were equal. The second is an ordinary relisting, which must apply.

## Tests

`test_partial_update_by_an_older_pymilvus`.
