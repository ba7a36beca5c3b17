# Bug 415: `write_condition` revives a deleted key after a renamed collection is made anew

State: open

Found by: an independent test of a marketplace's work (M10).

## How it showed, and its likely cause

- What: staging is renamed to c, key 7 is deleted, and c is dropped and created. A conditional upsert inserts 7. Without the rename it skips 7.
- Promises: P125 (deletes "under the collection's name"), P115. Trigger: plain use. Minor.
- Repeats: 5 of 5. Control 5 of 5.
- Cause: the record of deletes goes by RecordName. role/gateway/catalog.go Drop leaves a link only for bans.
- Fix: leave such a link for the record of deletes too, or narrow the guide.

## Fix

None has landed. Any cause or fix above comes from reading the code.

## Tests

`test_M10_write_condition_after_a_renamed_collection_is_made_anew`, expected to fail.
