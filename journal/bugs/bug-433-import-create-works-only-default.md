# Bug 433: `import --create` works only in the default database

State: open

Found by: an independent test of the operator's tools (O5).

## How it showed, and its likely cause

- Kind: other promise. P247, P129 (docs/guide/databases.md: commands take `staging.listings`).
- What happens: `import staging.listings rows.jsonl --create` fails with 'collection name "staging.listings" must be letters, digits and underscores'.
- Cause: internal/api/milvus/declare.go `Declare` passes the joined name to `requestedCollection`. Fix: `catalog.SplitName` first.

## Fix

None has landed. Any cause or fix above comes from reading the code.

## Tests

`test_O5_import_creates_a_collection_in_any_database`, expected to fail.
