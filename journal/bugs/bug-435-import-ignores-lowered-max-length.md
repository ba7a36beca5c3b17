# Bug 435: An import ignores a lowered `max_length`

State: fixed

Found by: an independent test of the operator's tools (O10).

## How it showed, and its cause

- Kind: other promise. P237, P95.
- What happens: with `max_length` lowered to 8, an insert of 30 bytes is refused, but an import stores it: for the key from any file, and for every field from an export, even another collection's.
- Cause: internal/data/record/builder.go `check` uses `s.Key.Check`, and `f.Check` if `Exported`; only `CheckNew` knows `Lowered`.

## Fix

One function checks the key and the fields. Lowered limits are waived only for a restore, and for an export of this collection or of its original, whose rows may be older than the limit.

## Tests

`test_O10_import_keeps_to_a_lowered_limit`.

## Cost

None.
