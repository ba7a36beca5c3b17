# Bug 558: older pymilvus releases read nulls as values, and timestamps as nulls

State: fixed

Found by: an independent test of the clients.

## How it showed

pymilvus 2.5.18 and 2.6.2 read a stored Timestamptz as `None`, and 2.4.15 leaves it out. 2.4.15 reads nulls as `0`, `''`, `{}` and `[]`. None reports an error.

## Cause

Those releases do not know the type or, in 2.4, the validity flags. The table of quirks has no entry for that, so the read is neither adapted nor refused.

## Fix

Those SDKs decode a column by the type that the reply gives it. So they are sent a Timestamptz or a Geometry as a VarChar, and 2.4 is sent a column that has a null as JSON.
Refusing the read was rejected, since adding a field would then break every old reader of `*`.

## Tests

`test_older_pymilvus_reads_a_field_as_stored_or_fails` and `test_pymilvus_2_4_reads_values_beside_nulls`.

## Cost

In 2.4 a Float beside a null is a Python float, and not a NumPy one. The columns of aggregates are not adapted.
