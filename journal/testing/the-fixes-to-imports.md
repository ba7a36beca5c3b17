# An independent test of the fixes to imports

It read the fixes of bugs 2040 to 2049, and tried them on real clusters. The cases are in `test/regression/test_import_fixes_finds.py`.

## Finds

| Bug | What | Before the fixes |
|---|---|---|
| [2192](../bugs/bug-2192-import-undoes-a-namesakes-takedown.md) | An import undoes a takedown in a dropped namesake | The same |
| [2195](../bugs/bug-2195-switch-deletes-bulk-imported-rows.md) | A switch deletes bulk imported rows | The same |
| [2190](../bugs/bug-2190-hexadecimal-parts-out-of-order.md) | Polars's parts are read out of order | Parquet beside an array was refused |
| [2191](../bugs/bug-2191-namesakes-truncate-taken-for-a-takedown.md) | A truncate counts as a takedown | The same |
| [2194](../bugs/bug-2194-bad-parts-end-every-index-node.md) | Several bad parts end every index node | Not run |
| [2193](../bugs/bug-2193-shared-prefixes-take-gigabytes.md) | Shared prefixes pass the limit on a page | The same |

With cores stalled, each case failed and each control passed in 9 runs of 9, or 2 of 2 for bug 2194. The cases of bugs 2191 and 2192 shift a clock so that they always fail. Both bugs also showed with no fault.

## What held

- The model of takedowns, and the Go tests of the gateway and the shard.
- Dry runs of small files with 30 KB strings from pyarrow, DuckDB, Polars and fastparquet.
- Schemas nested 6,000 and 12,000 deep were refused cheaply.
- Filtered exports with expiry, partitions, a partition key or BM25, into their own collections and with `--create`.
- Conditions, a delete by filter and an edit after a failed bulk import and a completed one.
- A job completed after two of three index nodes were stopped in turn.
- A bulk import kept the takedown that bug 2192 undoes.

## Not tried

- The tool for untidy files, very large row groups, and releases beside a running job.
- Imports with auto IDs across the upgrade, beyond reading the code.
- A node that is stopped with SIGTERM hangs up like one that crashed, so a rolling restart could fail a sound job.
- A late catch-up of a restore uses the same search as bug 2195, so it might delete bulk imported rows too.
- The lowered times of bug 2192 may also weaken the guard against late retries.
