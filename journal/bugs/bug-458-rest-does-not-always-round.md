# Bug 458: REST does not always round to the nearest Float16

State: fixed

Found by: an independent test of the answers of reads (A8).

## How it showed, and its cause

- **Kind:** wrong answer, by one step. **Promise:** P235.
- **What happens:** 6 of 153,600 random doubles went to the farther neighbour.
- **Repeated:** 3 of 3. The control (32-bit inputs) passed 3 of 3.
- **Cause:** `parseRowVector` in internal/api/milvus/rest_json.go rounds to float32, and then again.

## Fix

`Precision.Narrow` rounds a double to a float32 with an odd last bit, from which the second rounding is right. Imports of doubles and of text had the same mistake, and use it too.

## Tests

`test_A8_rest_rounds_to_the_nearest_half_float`. Also `TestADoubleIsRoundedOnlyOnce`.
