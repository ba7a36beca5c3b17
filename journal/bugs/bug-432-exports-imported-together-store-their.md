# Bug 432: Exports that are imported together store their hidden columns as dynamic fields

State: open

Found by: an independent test of the operator's tools (O4).

## How it showed, and its likely cause

- Kind: wrong answer. Promises: P28, P223, P245.
- What happens: `import both uk.parquet de.parquet` exits 0, and each row has the visible fields `$partition: 1799…` and `$written`. One file at a time gives the right rows. If the target has partitions or a TTL, the same command is refused instead.
- Cause: internal/storage/dataset/dataset.go `Open` sets `Collection` only if `len(files) == 1`, so `Options.Exported` is false; `builder.targetOf` then sends the hidden columns to the dynamic fields.
- Fix: decide `Exported` for each file; never let a column with a hidden field's name become dynamic.

## Fix

None has landed. Any cause or fix above comes from reading the code.

## Tests

`test_O4_exports_import_together_as_they_do_singly`, expected to fail.
