# Bug 477: An insert of shapes burns a core after its caller has left

State: open

Found by: an independent test of costly calls (X6).

## How it showed, and its likely cause

- **What happens:** an insert of 200 of those shapes (5 MB), with a deadline of 3 s. 20 s after the caller left it still takes a whole core; at 1.4 s a row it has about five minutes to go, and a 64 MiB request nearly an hour. One shape of 3,000 triangles took 10 s before it was refused as too large, since validation precedes the size check. Filters call the same `geo.Parse`.
- **Promises:** P73, P76 (a call: 10 minutes, or its own deadline).
- **Repeats:** 2 of 2. Control passed 2 of 2. The minutes and the hour are extrapolated.
- **Cause:** `collection.attrs` and `column.next` (rows.go) take no context; `geo.Parse` validates before `checkLimits`, and `CheckNew` validates again.
- **Fix:** parse with `NoValidate`, check the size and bound the rings and parts, validate once, and check the context between rows.

## Fix

None has landed. Any cause or fix above comes from reading the code.

## Tests

`test_X6_insert_of_shapes_goes_on_after_its_deadline`, expected to fail.
