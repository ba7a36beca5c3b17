# Bug 433: `import --create` works only in the default database

State: fixed

Found by: an independent test of the operator's tools (O5).

## How it showed, and its cause

- Kind: other promise. P247, P129 (docs/guide/databases.md: commands take `staging.listings`).
- What happens: `import staging.listings rows.jsonl --create` fails with 'collection name "staging.listings" must be letters, digits and underscores'.
- Cause: internal/api/milvus/declare.go `Declare` passes the joined name to `requestedCollection`.

## Fix

`Declare` checks the full name, and declares the collection under its local one.

## Tests

`test_O5_import_creates_a_collection_in_any_database`.

## Cost

None.
