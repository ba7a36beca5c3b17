# Bug 800: `json_contains_all` takes far more processor time than a filter is allowed

State: fixed

Found by: [fuzzing the limits](../testing/fuzzing-the-limits.md).

## How it showed

With a million values, on 64 arrays of 12,000 numbers, the read was refused as too costly after 75 s. The stated limit is about 10 s.

## Cause

The array was parsed again for each value, and the meter counted only its bytes. Parsing and comparing a short number costs about ten times what scanning it does.
`json_contains`, `json_contains_any` and comparisons with lists were counted too low in the same way.

## Fix

The meter counts each element that is parsed, and each step of a search of the values. `contains_all` reads an array once for all its scalars.

On a busy machine, that filter now rejects those rows in 8 ms. A chain of 5,000 `json_contains` terms is refused after 13 s. That took 25 s with our first guess of 32 units for an element, so it is 96.

## Tests

`TestContainsAllReadsAnArrayOnce` and `TestEachElementThatIsParsedIsCounted`. The probe in `TestLimits` covers the long rows again, and is answered in 1.6 to 4.5 s on shared cores.

## Cost

A filter over long JSON arrays reaches the limit sooner, so one that ran for well over 10 s may now be refused. Each row still earns enough for about one `json_contains`, unless its elements take under five bytes each.
