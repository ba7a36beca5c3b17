# Bug 412: A retry undoes a later write if the collection was altered in between

State: open

Found by: an independent test of the clients (C10).

## How it showed, and its likely cause

- What: a call applies, its reply is lost, the collection is altered, another client writes the key, and the SDK's own retry erases or overwrites that row. Four triggers:
  a delete by a dynamic field that is then declared; a delete naming `_default`, then the first partition is made; a delete naming a partition that is dropped and made again;
  an upsert of a time with no offset, then the timezone changes. By hand also: an upsert whose dynamic field is then declared. Node was not affected where I tried it (all but the first partition).
- Promise: P44, P209. K9 is different: no reply is held and nothing is created anew.
- Cause: the fingerprint is of the call as decoded under the current definition: write.go `deleteRows` (`codec.Marshal(which)`, or keyed turning unkeyed), fingerprint.go `hashRows`.
- Server can fix: yes. Hash what was sent: the filter's text and templates, the partition's name, and a time's text.

## Fix

None has landed. Any cause or fix above comes from reading the code.

## Tests

`test_C10_retry_after_the_collection_is_altered`, expected to fail.
