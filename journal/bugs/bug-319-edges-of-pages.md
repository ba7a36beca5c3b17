# Bug 319: facets and orders misread huge JSON numbers, and an iterator could start from an expired row

State: fixed

Found by: an independent review, before any release.

## How it showed

- The average of 2^63 - 1, the same again, and 3e30 was 6e18.
- JSON integers beyond 64 bits that share a nearest double were ordered by their text, and 1e20 was not grouped with the same number in full.
- The double 2^63 came back from a facet as the integer 9223372036854776000.
- A search iterator by ID took the vector of an expired row, which a plain search refuses. It did not show that row.

## Cause

Each was an omission: of the floats from a wide sum, of the exact excess from a sort key, of an exponent, and of the scope from an iterator's page.

## Fix

Each is put in.

## Tests

`TestAnAverageKeepsItsFloatsWhenItsIntegersOverflow` and `TestHugeNumbersAreOrderedAndGroupedAsFiltersCompareThem` in internal/data/read, `TestAHugeDoubleIsNotShownAsAnInteger` in internal/api/milvus, and `TestAnIteratorCannotStartFromARowOutsideItsScope` in internal/data/paging.
