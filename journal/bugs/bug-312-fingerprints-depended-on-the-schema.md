# Bug 312: a retry was not recognised after a field was added or an alias was switched

State: fixed

Found by: an [independent review](../reviews/review-of-edits-and-names.md). No release had it.

## How it showed

A resent upsert undid a later one, when a field with a default had been added in between. The same cause lets an append apply twice, if an alias passes to a collection with its fields in another order. A retry ID does not help, since it is mixed with the same hash.

## Cause

A call's fingerprint hashed its rows as they would be stored: by position, with defaults and the partition's ID filled in.

## Fix

The hash leaves out the defaults of added fields, and takes a partition and an edit's ops by name. A name's earlier holder is asked under the hash that the request has by its own schema, which costs a second decoding.

The first fix hashed every value with its field's name. That is simpler, but changes the hashes that released builds have stored, which `TestACallHasTheSameIDInEveryRelease` forbids.

## Tests

`test_retries_that_find_another_schema`.
