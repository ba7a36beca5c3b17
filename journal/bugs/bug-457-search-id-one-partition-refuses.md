# Bug 457: A search by ID in one partition refuses a live row of another

State: open

Found by: an independent test of the answers of reads (A7).

## How it showed, and its likely cause

- **Kind:** other promise. **Promise:** P228.
- **What happens:** `search(ids=[1], partition_names=["france"])` is refused, "because no row has it". The same restriction as a filter works.
- **Repeated:** 3 of 3. The control passed 3 of 3.
- **Cause:** `forEachID` in internal/api/milvus/pages.go passes all of `c.scope` as `Page.Scope`, whose comment speaks only of expired rows. **Fix:** pass `Visible` alone, or document it and mend the message.

## Fix

None has landed. Any cause or fix above comes from reading the code.

## Tests

`test_A7_more_like_a_row_of_another_partition`, expected to fail.
