# Bug 82: one row of deep JSON failed every REST read that included it

State: fixed

Found by: the independent review of 624ed7e.

## How it showed

A dynamic field of 9,999 nested arrays was accepted over gRPC. A REST search that found the row then failed.

## Cause

Go's JSON package allows 10,000 levels. The value passed alone, but the reply was checked again as a whole, with three more levels.

## Fix

A new JSON value may nest 256 deep, which is within what clients' parsers take. A REST reply is no longer parsed again, so the gateway also returns an old row that is deeper.
Exports and backups with such rows still load.

## Tests

`TestJSONThatClientsCannotReadIsRefused` and `TestDynamicFieldsAreReturnedAsTheyAre` in internal/api/milvus.
On real processes, in test/regression: `test_deep_json_spoils_no_rest_read`.

## Cost

Each new JSON value is scanned once more. Not measured. A client's own parser may still fail on an old row that is very deep.

## Review

See [the review of values and filters](../reviews/review-of-values-and-filters.md).
