# Bug 456: Facets split equal JSON lists or objects

State: open

Found by: an independent test of the answers of reads (A6).

## How it showed, and its likely cause

- **Kind:** wrong answer. **Promise:** P231.
- **What happens:** `[42]` and `[42.0]`, or one object with its members in two orders, make two groups of one. 42 and 42.0 make one.
- **Repeated:** 3 of 3 each. The control passed 3 of 3.
- **Cause:** `bucketSet.bucket` in internal/data/read/facet.go keys such values by their text. **Fix:** refuse them, as `grouper.groupFor` does.

## Fix

None has landed. Any cause or fix above comes from reading the code.

## Tests

`test_A6_equal_json_values_make_one_facet_or_are_refused`, expected to fail.
