# Bug 105: two REST keys that ended in half an emoji became one

State: fixed

Found by: the independent review of 624ed7e.

## How it showed

Inserts of the keys `"bike \ud83d"` and `"bike \ud83e"` were both acknowledged, and left one row.

## Cause

Go's JSON decoder turns half of a surrogate pair into U+FFFD.

## Fix

Half of a pair is refused anywhere in a REST request, in a new JSON value by any route, and in a filter's string. In an old row's JSON it equals no other text,
and such a row can still be exported and restored.

## Tests

`TestRESTRefusesWhatItWouldChange` and `TestJSONThatClientsCannotReadIsRefused` in internal/api/milvus, and `TestRowsThatAnEarlierVersionAcceptedStillReadBack` in internal/storage/parquetio.
On real processes, in test/regression: `test_rest_keys_with_half_an_emoji_stay_apart`.

## Cost

A REST request is searched once more for backslashes. Not measured. A key that was stored with U+FFFD must be named that way.

## Review

See [the review of values and filters](../reviews/review-of-values-and-filters.md).
