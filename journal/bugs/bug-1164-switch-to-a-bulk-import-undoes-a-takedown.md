# Bug 1164: A switch to a bulk import undoes a takedown

State: fixed

Found by: reading, when bulk import was merged with [A name keeps its takedowns](../api/a-name-keeps-its-takedowns.md). No release had both.

## How it showed

A rebuild was filled by a bulk import. A key was then taken down under the alias, and that was sealed. The switch went ahead, and the row was back.

## Cause

The switch skips its scan if the record of written keys has none of the takedowns. A bulk import writes no key to that record.

## Fix

The record never counts as whole for such a collection, so its keys are scanned.

## Tests

`test_a_switch_to_a_bulk_import_undoes_no_takedown`.
