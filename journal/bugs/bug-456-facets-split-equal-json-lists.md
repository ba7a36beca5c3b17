# Bug 456: Facets split equal JSON lists or objects

State: fixed

Found by: an independent test of the answers of reads (A6).

## How it showed, and its cause

- **Kind:** wrong answer. **Promise:** P231.
- **What happens:** `[42]` and `[42.0]`, or one object with its members in two orders, make two groups of one. 42 and 42.0 make one.
- **Repeated:** 3 of 3 each. The control passed 3 of 3.
- **Cause:** `bucketSet.bucket` in internal/data/read/facet.go keys such values by their text.

## Fix

Buckets are keyed by the canonical form that filters compare. Refusing such values would have broken calls that work.

## Tests

`test_A6_equal_json_values_make_one_facet_or_are_refused`. Also `TestEqualJSONValuesShareABucket`.
