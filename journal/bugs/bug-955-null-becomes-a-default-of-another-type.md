# Bug 955: A switch is refused if a null became the default of a widened field

State: open

Found by: an independent test of the fixes of copies and switches.

## How it showed

A nullable Int32 is widened to an Int64 with a default. A row with a null in it is copied by a plain upsert, and the switch is refused. It passes without the default, and it passed before the fix of bug 815.
That breaks the steps of the guide to aliases.

## Likely cause

`sameField` now compares fields of different types, and does not allow for the default that a null turns into.

## Why it is open

No fix has been tried. `schema.Field` does not hold the default of a field that a collection was created with. Accepting any copy of a null would let a removed value come back.

## Tests

`test_switch_accepts_a_null_that_became_the_default_of_a_widened_field`.
