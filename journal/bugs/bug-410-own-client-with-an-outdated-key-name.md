# Bug 410: the Go client confirmed a takedown that deleted nothing

State: fixed

Found by: an independent test of the clients.

## How it showed

An alias was switched to a collection whose key had another name. `Delete` succeeded and the rows stayed, and `Get` and `Query` returned nothing.

## Cause

The client put the cached name in its filter, where it now meant a dynamic field, and looked for that name in replies.

## Fix

A delete or a get says in its metadata that its template lists primary keys, and the gateway supplies the name. Replies are read by the key name that they state, and keys of another type are an error. Checking former key names was rejected, since that would refuse a takedown which can be served.

## Tests

`test_C3_own_client_follows_an_alias`.

## Cost

Programs must be rebuilt with the new client.
