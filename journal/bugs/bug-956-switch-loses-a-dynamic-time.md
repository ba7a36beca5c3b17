# Bug 956: A switch loses a dynamic time that the new collection declared after the copy

State: fixed

Found by: an independent test of the fixes of copies and switches.

## How it showed

A row has a time in a dynamic field, and is copied. The new collection then adds that field as a Timestamptz. The switch passes, and the value is null. If the field is added before the copy, the value stays.
That breaks P28, as bug 814 did.

## Cause

`Field.Convert` cannot turn a JSON string into a time, and `sameField` accepts whatever does not convert, even if the copy has a null.

## Fix

A value that only the application can convert is no longer excused if the copy may be older than the field. The switch names the keys to copy again.

## Tests

`test_switch_keeps_a_dynamic_time_that_the_successor_declares`.

## Cost

As in bug 814, a copy cannot turn a value into a null in a field that was added to the successor.
