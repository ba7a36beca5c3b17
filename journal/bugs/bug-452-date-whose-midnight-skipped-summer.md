# Bug 452: A date whose midnight is skipped by summer time is read as the day before

State: fixed

Found by: an independent test of the answers of reads (A2).

## How it showed, and its cause

- **Kind:** wrong answer, and lost data in a delete. **Promises:** P233, P27, P46.
- **What happens:** in America/Santiago, `2026-09-06` is stored as `2026-09-05T23:00:00-04:00`. `delete(listed >= ISO '2026-09-06')` removes a row of 5 September at 23:30. Atlantic/Azores does the same on 2026-03-29. By hand: New York's skipped 02:15 is stored as 01:15, before 01:45.
- **Trigger:** a time with no offset in the spring gap of a zone west of UTC.
- **Repeated:** 3 of 3 in each zone. The control (a week later) passed 3 of 3.
- **Cause:** `ParseTimestamp` in internal/data/schema/timestamp.go trusts `time.ParseInLocation`, which moves such a time backward there.

## Fix

A time in a gap takes the offset from before it, in every zone, and so moves forward. Rows, filters and imports share the one parser. Times that are stored already do not move.

## Tests

`test_A2_a_date_begins_on_that_date_when_summer_time_starts`. Also `TestATimeThatSummerTimeSkipsMovesForward`.
