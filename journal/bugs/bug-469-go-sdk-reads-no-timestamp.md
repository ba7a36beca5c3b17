# Bug 469: Go SDK 2.6.2 could not read a Timestamptz

State: fixed

Found by: an independent test of the clients.

## How it showed

A query reported no rows, and a search panicked in the caller.

## Cause

That release reads the type only as integers, and the gateway sent text.

## Fix

It gets microseconds since 1970.

## Tests

`test_C6_go_sdk_reads_a_timestamp`.

## Cost

Its identifiers have 16 random bits in place of 24. It must connect again after the upgrade.
