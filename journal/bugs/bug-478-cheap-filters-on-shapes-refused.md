# Bug 478: Cheap filters on shapes are refused as too costly

State: open

Found by: an independent test of the answers of reads (A3).

## How it showed, and its likely cause

- **Kind:** other promise. **Promises:** P76 (a filter may take about 10 s of a core on each node), P234.
- **What happens:** `st_contains(area, POINT)` over 60,000 delivery areas of 100 vertices is refused. So is `st_intersects` of only 6,000 four-cornered plots with an outline of 1,000 vertices. In four ranges of keys, the same filters take 0.6 and 0.8 s in all. The field has an index, and the error advises "fewer like and JSON terms".
- **Repeated:** 3 of 3 each. The control (1,500 plots) passed 3 of 3.
- **Cause:** `Query.Cost` in internal/data/geo/query.go charges 4 µs a vertex, the price of an overlay, for every row that is not a point. `Match` returns before any overlay for disjoint shapes and for `st_intersects`. `Meter.Check` then refuses the read.
- **Fix:** compare bounding boxes first, charge that cheaply, and charge an overlay only when one runs.

## Fix

None has landed. Any cause or fix above comes from reading the code.

## Tests

`test_A3_a_cheap_filter_on_shapes_is_served`, expected to fail.
