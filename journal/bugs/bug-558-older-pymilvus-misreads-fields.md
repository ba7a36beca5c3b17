# Bug 558: older pymilvus releases read nulls as values, and timestamps as nulls

State: open

Found by: an independent test of the clients.

## How it showed

pymilvus 2.5.18 and 2.6.2 read a stored Timestamptz as `None`, and 2.4.15 leaves it out. 2.4.15 reads nulls as `0`, `''`, `{}` and `[]`. None reports an error.

## Likely cause

Those releases do not know the type or, in 2.4, the validity flags. The table of quirks has no entry for that, so the read is neither adapted nor refused.

## Tests

`test_older_pymilvus_reads_a_field_as_stored_or_fails`.
