# Bug 958: A switch brings back a removed dynamic field that the new collection declares

State: open

Found by: an independent test of the fixes of copies and switches.

## How it showed

A row is copied by a plain upsert. Its original is then written without one dynamic field, which the new collection declares. The switch passes, and the value is back. It is not if the field is dynamic in both.
That breaks the guide's rule that every field is then compared, declared or dynamic.

## Likely cause

`sameField` accepts any copy if the original lacks the dynamic field.

## Why it is open

No fix has been tried. The two rows look the same as when the application fills a field that only the new collection has, and a switch must accept that.

## Tests

`test_switch_finds_the_removal_of_a_dynamic_field_that_the_successor_declares`.
