# Bug 19: a REST list with a large integer and a float deleted the wrong key

State: fixed

Found by: the independent review of 624ed7e.

## How it showed

A delete with `"exprParams": {"keys": [9007199254740993, 2.0]}` removed key 9007199254740992.

## Cause

A template's list has one type, so one float made every number in it a double.

## Fix

A number in `exprParams` is refused if a double would make it another integer. That covers a lone `9007199254740993.0` too.

## Tests

`TestRESTRefusesWhatItWouldChange` in internal/api/milvus.
On real processes, in test/regression: `test_rest_list_keeps_every_digit_of_a_key`.

## Cost

Such a list must be written as integers. Speed was not measured.

## Review

See [the review of values and filters](../reviews/review-of-values-and-filters.md).
