# Bug 296: an import that was resumed into another collection left out its first rows

State: fixed

Found by: an independent review.

## How it showed

An import stopped at a bad row, and printed a `--skip`. Given that number and a new, empty collection, it succeeded with only the later rows. An operator who creates the collection again with a longer `max_length` would do just that.

## Cause

The checksum covered the rows that were done, and not where they had gone.

## Fix

It is seeded with the collection's ID. A collection of another cluster can have the same ID, and is not told apart.

## Tests

`TestAnImportResumesOnlyAfterTheRowsThatItWrote`.

## Cost

An import into a collection that has since been restored must start again, or give a plain count.
