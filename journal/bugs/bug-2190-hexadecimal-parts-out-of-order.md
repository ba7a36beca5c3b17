# Bug 2190: A folder that Polars wrote is read out of order

State: fixed

Found by: an independent test of the fixes to imports. Until bug 2042 was fixed, Parquet beside an array was refused.

## How it showed

Polars numbers its parts in hexadecimal. With 20 parts beside `vector.npy`, 30 of 40 rows got the vector of another, and the import reported success. A bulk import kept an older row of a repeated key.

## Cause

[The order](../../internal/storage/dataset/order.go) takes the digits in `0000000a` for the number zero.

## Fix

A word of eight hexadecimal digits that begins with 0 sorts as one number. `TestBothKindsOfImportReadPartsInOrder` has such names.

It costs nothing.

## Tests

`test_parts_that_are_numbered_in_hexadecimal_are_read_in_order`.
