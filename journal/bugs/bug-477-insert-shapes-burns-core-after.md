# Bug 477: An insert of shapes burns a core after its caller has left

State: fixed

Found by: an independent test of costly calls (X6).

## How it showed, and its cause

- **What happens:** an insert of 200 of those shapes (5 MB), with a deadline of 3 s. 20 s after the caller left it still takes a whole core; at 1.4 s a row it has about five minutes to go, and a 64 MiB request nearly an hour. One shape of 3,000 triangles took 10 s before it was refused as too large, since validation precedes the size check. Filters call the same `geo.Parse`.
- **Promises:** P73, P76 (a call: 10 minutes, or its own deadline).
- **Repeats:** 2 of 2. Control passed 2 of 2. The minutes and the hour are extrapolated.
- **Cause:** `collection.attrs` and `column.next` (rows.go) take no context; `geo.Parse` validates before `checkLimits`, and `CheckNew` validates again.

## Fix

`geo.Encode` reads the text and checks its size, and only `geo.Check` validates it. A write checks its context before each value, and checks a field's default once and not for each row.
A panic in the library's validation now refuses the shape.

## Tests

`test_X6_insert_of_shapes_goes_on_after_its_deadline`, and `TestOnlyCheckValidates`.

## Cost

The validation of one shape still cannot be interrupted. The slowest that we found takes 0.74 s. We did not limit the parts of a shape, since stored rows must stay writable.
