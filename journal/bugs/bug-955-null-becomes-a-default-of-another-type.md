# Bug 955: A switch is refused if a null became the default of a widened field

State: fixed

Found by: an independent test of the fixes of copies and switches.

## How it showed

A nullable Int32 is widened to an Int64 with a default. A row with a null in it is copied by a plain upsert, and the switch is refused. It passes without the default, and it passed before the fix of bug 815.
That breaks the steps of the guide to aliases.

## Cause

`sameField` came to compare fields of different types, and did not allow for the default that a null turns into. A field that kept its type and gained a default was refused in the same way.

## Fix

The gateway reads the successor's defaults from its declared schema. A null matches that default and no other value, so a removed value is still found.
A `ttl_field` is the exception, since its default would expire a row that had no expiry.

## Tests

`test_switch_accepts_a_null_that_became_the_default_of_a_widened_field` and `TestANullIsCopiedOnlyAsItsFieldsDefault`.

## Cost

Each call that compares the two collections parses the successor's schema. That was not timed.
