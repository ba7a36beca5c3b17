# Bug 415: `write_condition` revives a deleted key after a renamed collection is made anew

State: fixed

Found by: an independent test of a marketplace's work (M10).

## How it showed

`staging` was renamed to `c`, a key was deleted, and `c` was dropped and created. A conditional upsert then inserted the key.

## Cause

The record of deletes stays under the name that a collection was created with, and the next `c` looked only under `c`.

## Fix

The drop notes where the record is, and the name's next collection inherits from there too. Meanwhile no new `staging` is given that record, which it would have inherited and removed.
It needs cluster version 34, and the drop must be among the last 256 moves of a name.

## Tests

`test_M10_write_condition_after_a_renamed_collection_is_made_anew`.

## Cost

That new `staging` has a suffix on its label in metrics, as it would while the renamed one lives.
