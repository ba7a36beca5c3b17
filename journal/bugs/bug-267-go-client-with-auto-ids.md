# Bug 267: the Go client stored every new row of a collection with auto IDs under the key 0

State: fixed

Found by: an independent review of ef1d3e8.

## How it showed

Three inserts of rows without keys were confirmed, and the collection had one row.

## Cause

`Insert` always sent an upsert, which keeps the keys that it is given. An unset key in Go is 0.

## Fix

`InsertNew` sends an insert with no key column, and returns the keys. `Insert` does the same for rows with the zero key, which is never an auto ID,
so programs that were written for ef1d3e8 now store what they meant to. A call that mixes both kinds of row is refused, since it would take two writes.
Returning the keys from `Insert` would have changed its signature, and writing them into the caller's rows would make a reused row an update.

## Tests

`TestTheGoClientWritesRowsWithAutoIDs`.

## Cost

Such an insert has no retry ID, so it does not fail over once an attempt may have applied.
