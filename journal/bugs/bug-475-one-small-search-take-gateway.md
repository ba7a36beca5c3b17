# Bug 475: One small search can take a gateway past 5 GB

State: fixed

Found by: an independent test of costly calls (X1); an independent test of costly calls (X2); an independent test of costly calls (X3).

## How it showed, and its cause

### X1

- **What happens:** 1,000 rows of 4 dimensions; `add_collection_field` with a VarChar default of 20,000 bytes; one REST search with a *read* token (400 vectors, limit 1,000, 7 KB) that returns the field. The gateway passes 5 GB in 4 s, still growing (8 GB of strings by arithmetic; the stated limits allow about 80 GB).
- **Promises:** P71, P74 (results: 1,056 MiB, times two or three), P76 (a result of about 512 MiB).
- **Repeats:** 4 of 4. Control (the same text stored in the rows; refused as over 512 MiB) passed 2 of 2. It failed once before the search was made Strong, probably by reading the rows from before their upsert.
- **Cause:** internal/api/milvus/output.go: `output.size` guesses 256 bytes a hit, and `Query.Reserve` counts only stored bytes. `output.value` then fills in the default (`f.Filled`), and `columnOf` (values.go) copies it with `string(v.Bytes)` for each hit. Queries use the same code. Inserts have this check (`reserveRows`); reads do not.

### X2

- **What happens:** 60 nullable Array fields (limit: 64 fields), 1,000 rows that leave them all null; one search with a read token, 1,000 vectors, limit 1,000, `outputFields: ["*"]`. The gateway passes 5 GB in 16 s. No unusual value is needed.
- **Promises:** P71, P74, P76.
- **Repeats:** 2 of 2. Control (one output field) passed 1 of 1.
- **Cause:** `output.size` charges 256 bytes a hit however many columns there are. `fieldColumn` (values.go) allocates a ScalarField, its wrapper and a list for each cell, null or not; `output.values` adds a `schema.Value` each.

### X3

- **What happens:** 200 rows with a line of 400 vertices such as `1e-300 1e-300` (6.4 KB stored, 240 KB as text). One search of 200 vectors, limit 200, passes 5 GB in 21 s. Needs a write token to plant, and a read token to set off.
- **Promises:** P71, P74, P76.
- **Repeats:** 2 of 2. Control (plain coordinates) passed 1 of 1.
- **Cause:** `replyColumn` -> `shown` -> `geo.Format` (values.go) runs after the result was charged by its WKB, and never checks the context.

## Fix

One [builder](../../internal/api/milvus/reply.go) makes every column of a search, query, group or aggregate, over gRPC and REST. It charges each value as the client will see it, nulls included,
and stops at 512 MiB, when the gateway's budget is full, or when the caller leaves. It replaces the aggregates' own check.

## Tests

`test_X1_search_that_returns_an_added_fields_default`, `test_X2_search_that_returns_many_null_fields`, `test_X3_search_that_returns_shapes_with_long_text`, and `TestAReplyIsChargedForWhatItShows`.

## Cost

A reply whose columns take over 512 MiB is refused even if its rows are small as stored: about three million arrays, for example.
