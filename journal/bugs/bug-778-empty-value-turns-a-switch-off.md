# Bug 778: an empty value for a true-or-false property is accepted, and turns `tidewater.deletes_are_bans` off

State: open

Found by: an independent test of [the differences from Milvus](../testing/milvus-differences.md).

## How it showed

One of Milvus's cases sets `mmap.enabled` to `""` and expects a refusal. It was stored, though other values are refused with "must be true or false".
The same value, as from an unset variable, turned `tidewater.deletes_are_bans` off, so an upsert brought back a row that was deleted afterwards.

## Likely cause

`checkValues` in internal/api/milvus/properties.go uses `isOff`, which takes an empty string for false.

## Tests

`test_switch_that_is_neither_true_nor_false`, which is expected to fail. In its control: a space is refused, and the ban holds.
