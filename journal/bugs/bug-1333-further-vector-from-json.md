# Bug 1333: A further vector cannot be imported from JSON

State: fixed

Found by: [an independent review](../reviews/review-of-the-last-cures.md).

## How it showed

A row with `"photo": [1, 2]` stopped the import: "a vector must be one list of numbers, but element 0 is the JSON value 1". A collection's first vector was read properly.

## Cause

The value was split into its elements as an array's is, and the reader of vectors does not take those.

## Fix

That reader gets the text, as it does for the first vector.

## Tests

`test_further_vectors_are_imported_from_json`.
