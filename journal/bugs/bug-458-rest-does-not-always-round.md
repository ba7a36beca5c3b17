# Bug 458: REST does not always round to the nearest Float16

State: open

Found by: an independent test of the answers of reads (A8).

## How it showed, and its likely cause

- **Kind:** wrong answer, by one step. **Promise:** P235.
- **What happens:** 6 of 153,600 random doubles went to the farther neighbour.
- **Repeated:** 3 of 3. The control (32-bit inputs) passed 3 of 3.
- **Cause:** `parseRowVector` in internal/api/milvus/rest_json.go rounds to float32, and then again. **Fix:** parse as float64 for narrow types.

## Fix

None has landed. Any cause or fix above comes from reading the code.

## Tests

`test_A8_rest_rounds_to_the_nearest_half_float`, expected to fail.
