# Bug 554: a resent insert with auto IDs applies twice once one of its dynamic fields is declared

State: fixed

Found by: an independent test of the clients.

## How it showed

The reply was lost, the field was declared, and the SDK resent the call. The row was stored twice and the caller was told only the second key, so its takedown would leave a copy. pymilvus, with or without a retry ID, Node and Java all showed it.

## Cause

The fingerprint, which is also mixed into the retry ID, is a hash of the rows as the current definition decodes them. The SDK also encodes its rows anew after the mismatch. Compare bug 412.

## Fix

Before an SDK is told to encode rows again, the logs are asked for the fingerprint that they had while they fitted. If it is on record, the call must show that it is new. With a retry ID it ends as unknown.

## Cost

One more round trip for the first write that does not fit a new schema.

## Tests

`test_resent_insert_with_auto_ids_after_a_field_is_declared`.
