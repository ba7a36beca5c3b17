# Bug 412: A retry undoes a later write if the collection was altered in between

State: fixed

Found by: an independent test of the clients (C10).

## How it showed

A call applied, its reply was lost, the collection was altered, and another client wrote the key. The SDK's retry then undid that write.

## Cause

A call's fingerprint was a hash of what it meant under the current definition.

## Fix

The request is hashed as a neutral definition decodes it (`as_sent.go`). That has no time zone and no limits, takes a field that was once dynamic as dynamic, and knows a partition by its name.
Rows that no longer fit pass the guard before the SDK is told to encode them again.

Hashing the request's bytes would be simpler. But it would change every call's hash, so any retry that spanned the upgrade would apply twice.
This way only a few hashes change, at the moment when the cluster's version becomes 34: those of times with no offset in a collection with a time zone,
and those of deletes that need a scan and either name a partition or are bans by a property.

## Tests

`test_C10_retry_after_the_collection_is_altered` and `test_resent_write_of_a_field_that_has_since_been_declared`.

## Cost

Rows are decoded twice if their collection has a time zone and a Timestamptz field. So are REST rows, if a dynamic field has been declared. Neither was measured.
