# Bug 106: the Go client stored a nil pointer as 0

State: fixed

Found by: the independent review of 624ed7e.

## How it showed

A nil `*int64` in a nullable field read back as 0, which a delete by `price < 1` would match.

## Cause

Only a nil interface counted as null. A nil pointer was converted by way of JSON, whose `null` left the zero value.

## Fix

Whatever JSON encodes as `null` is sent as null, except that a nil slice or map stays JSON's `null` in a JSON field that is not nullable.
The same conversion changed three other kinds of value, which are now refused: a string that is not UTF-8,
a `[]byte` for a VarChar, which became base64, and a float too large to stand for one integer.

## Tests

`TestNilPointerIsNull` and `TestValuesThatJSONWouldChangeAreRefused` in client, and `TestAwkwardValuesSurviveEveryWayInAndOut` in test/operations.

## Cost

A `json.RawMessage` inside another value is refused if it spells U+FFFD as an escape. Speed was not measured.

## Review

See [the review of values and filters](../reviews/review-of-values-and-filters.md).
