# Bug 552: a retry ID's time does not date a write by pymilvus 2.5, which can undo a takedown

State: fixed

Found by: an independent test of the clients.

## How it showed

An upsert whose retry ID was made a second before a takedown brought the row back. That is what an application's repeat looks like if its first attempt never arrived. pymilvus 2.6.2 and 3.0.5 are stopped.

## Cause

That release sends no `client-request-unixmsec`, so `SendTime` is the ID's own time and `IDAge` is 0. After the challenge, `verified` then drops the ID's date.

## Fix

`HasOldID` also holds if the ID's time is the only send time, and is older than a race lasts. The third step then keeps that date.

## Tests

`test_retry_ids_bind_an_older_pymilvus`.

## Cost

None.
