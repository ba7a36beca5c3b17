# Bug 1147: A switch to a collection that a bulk import filled from older files undoes takedowns

State: fixed

Found by: reading. It is [bug 1100](bug-1100-import-hides-a-takedown-from-a-switch.md) by another path, and no release had it.

## How it showed

Read the data, take a row down through the alias, create a collection, bulk import the data, and switch the alias. The row was back.

## Cause

A name is checked for its takedowns since its new holder's rows were read. A bulk import did not note that time, so the holder's creation stood for it.

## Fix

The coordinator notes it in the change of the catalog that precedes the rows' publication. So it costs no further write, and a job that fails on its files notes nothing.

## Tests

`test_switch_to_a_bulk_import_allows_for_the_age_of_its_files`.
