# Bug 103: integers were rounded beside a Float field, and under `% 1e3`

State: fixed

Found by: the independent review of 624ed7e.

## How it showed

A delete by `listed >= 1800000060` removed a row whose Float was 1800000000. With keys from 10^18, `id % 1e3 == 0` removed keys that did not match.

## Cause

Every constant beside a Float field was rounded to 24 bits. Arithmetic fell back on doubles whenever one operand was a float, or an integer overflowed.
A constant such as `9007199254740993.0`, and an integer in JSON beyond 64 bits, were rounded too.

## Fix

Arithmetic is done in 64-bit integers if the numbers are whole, however they were written, and in doubles only if all are under 2^52. The rest is done exactly with
math/big. An integer constant is never rounded, and a whole number of 64 bits keeps every digit in any spelling. docs/compatibility.md has the rules.
REST now returns a large whole float in full, so that a filter finds a row by the number that it reads as.

Scalar indexes never use math/big. They give such a row a rank that every test lets through, and the row is then tested by itself.

## Tests

`TestFiltersMeanWhatTheySay` and `TestRandomFiltersAgreeWithExactArithmetic` in internal/data/filter. The second compares random filters with a model in big.Rat,
through the evaluator, the scalar indexes, the key list and the key range. `TestRESTSpellsAFloatAsAFilterWouldFindIt` is in internal/api/milvus.
`TestMatch` no longer requires its one product of 66 bits to be free of allocations.
On real processes, in test/regression: `test_integer_beside_a_float_field_in_a_delete`, `test_remainder_by_a_float_beside_large_keys_in_a_delete`.

## Cost

Arithmetic that needs math/big, such as `id / 1e9` on keys near 10^18, allocates and gets no help from an index. It is charged to the filter's allowance of work.
On a busy machine `id / 1e9 > 5` took 2 µs a row and `id * 31 % 7 == 1` 6 µs, against 0.14 µs for `id % 100 == 3`. A constant expression that fits neither an Int64 nor a Double, such as `10**30`, is refused.

## Review

See [the review of values and filters](../reviews/review-of-values-and-filters.md).
