# An independent review of imports, tokens and the log of slow queries

## What broke

- [Bug 346](../bugs/bug-346-retry-deletes-an-imported-row.md).
- `TestACatalogWriteThatFailsHasAnUnknownOutcome` failed every write to the store, so the audit log refused each call before the catalog was written.
  It now fails only the catalog's writes, and checks the audit log's refusal as well.

## Read, with nothing found

A bulk import's states, paths, bans and auto IDs; the order of batches and the point of resuming in `tidewater import`; the reader of Parquet's pages;
the reloading of tokens; the renewal of a role's keys; and the fields of slow queries and traces. None of these was attacked on a cluster.

One change of behaviour was left: a release of held rows is an audited action, so it is refused while the store takes no writes.

## Changed tests

The soak test counts only drafts older than one sample. A leaked draft stays, so it is still counted. The same test now shortens the audit log's retention,
so it no longer shows that space levels off within the horizon under the defaults. Promise 17 says so. The tests of the console, of access and of security are as strict as before.

## Not tried

Damaged Parquet files, a mock of IAM, the redaction of filters, text fields in a bulk import, and a change of schema or a drop during one.
