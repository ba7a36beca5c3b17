# Bug 457: A search by ID in one partition refuses a live row of another

State: fixed

Found by: an independent test of the answers of reads (A7).

## How it showed, and its cause

- **Kind:** other promise. **Promise:** P228.
- **What happens:** `search(ids=[1], partition_names=["france"])` is refused, "because no row has it". The same restriction as a filter works.
- **Repeated:** 3 of 3. The control passed 3 of 3.
- **Cause:** `forEachID` in internal/api/milvus/pages.go passes all of `c.scope` as `Page.Scope`, whose comment speaks only of expired rows.

## Fix

The row that gives the vector need only be live. The partitions limit the results alone.

## Tests

`test_A7_more_like_a_row_of_another_partition`.
