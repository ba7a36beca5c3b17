# Bug 453: Two equal JSON lists are unequal in a filter

State: fixed

Found by: an independent test of the answers of reads (A5).

## How it showed, and its cause

- **Kind:** wrong answer, and lost data in a delete. **Promises:** P27, P46, P207.
- **What happens:** `tags == ["oak","tin"] and approved == ["oak","tin"]` passes a row, and `delete(tags != approved)` removes that row. Both are dynamic fields. Even `t != t` passes. The documents make only missing, null or differently typed values unequal.
- **Repeated:** 3 of 3. The control (strings) passed 3 of 3.
- **Cause:** `related` in internal/data/filter/values.go returns false for any JSON array or object, and `!=` negates that.

## Fix

Two arrays or objects are equal if they have the same canonical form, which ignores the order of members and the spelling of numbers and strings. It takes one pass, which counts against the filter's allowance of work.

## Tests

`test_A5_two_equal_json_lists_are_equal_or_refused`. Also `TestJSONArraysAndObjectsAreEqualByStructure`.
