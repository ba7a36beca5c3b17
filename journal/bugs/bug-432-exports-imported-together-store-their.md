# Bug 432: Exports that are imported together store their hidden columns as dynamic fields

State: fixed

Found by: an independent test of the operator's tools (O4).

## How it showed, and its cause

- Kind: wrong answer. Promises: P28, P223, P245.
- What happens: `import both uk.parquet de.parquet` exits 0, and each row has the visible fields `$partition: 1799…` and `$written`. One file at a time gives the right rows. If the target has partitions or a TTL, the same command is refused instead.
- Cause: internal/storage/dataset/dataset.go `Open` sets `Collection` only if `len(files) == 1`, so `Options.Exported` is false; `builder.targetOf` then sends the hidden columns to the dynamic fields.

## Fix

Each record says whether it comes from an export. A column with a hidden field's name in any other file is refused, whether or not the collection has that field yet.

## Tests

`test_O4_exports_import_together_as_they_do_singly`.

## Cost

An export that another program saved again must lose its `$partition` and `$written` columns first.
