# Bug 478: Cheap filters on shapes are refused as too costly

State: fixed

Found by: an independent test of the answers of reads (A3).

## How it showed, and its cause

- **Kind:** other promise. **Promises:** P76 (a filter may take about 10 s of a core on each node), P234.
- **What happens:** `st_contains(area, POINT)` over 60,000 delivery areas of 100 vertices is refused. So is `st_intersects` of only 6,000 four-cornered plots with an outline of 1,000 vertices. In four ranges of keys, the same filters take 0.6 and 0.8 s in all. The field has an index, and the error advises "fewer like and JSON terms".
- **Repeated:** 3 of 3 each. The control (1,500 plots) passed 3 of 3.
- **Cause:** `Query.Cost` in internal/data/geo/query.go charges 4 µs a vertex, the price of an overlay, for every row that is not a point. `Match` returns before any overlay for disjoint shapes and for `st_intersects`. `Meter.Check` then refuses the read.

## Fix

`Query.Match` compares bounding boxes first, and charges each step just before it runs. An overlay is also charged for the edges that may cross:
two lines of 200 vertices that form a grid take 330 ms, and used to be charged 1.6 ms. In `BenchmarkWork` a comparison's charge is 1.5 to 8 times its time.
A row's polygon and a filter's point now need no overlay, so the limit of 512 vertices no longer applies to them.

## Tests

`test_A3_a_cheap_filter_on_shapes_is_served`, and `TestWorkIsChargedAsItIsDone`.

## Cost

A filter that overlays many shapes with thousands of crossings is refused sooner.
