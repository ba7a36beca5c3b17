# Bug 459: A collection of shapes can fail to contain a point inside its polygon

State: open

Found by: an independent test of the answers of reads (A9).

## How it showed, and its likely cause

- **Kind:** wrong answer. **Promise:** P234.
- **What happens:** `st_contains` is false and `st_touches` true. GEOS (Shapely) disagreed in 8 of 210,000 random comparisons, all with such collections.
- **Repeated:** 3 of 3. The control passed 3 of 3.
- **Cause:** `Query.overlay` in internal/data/geo/query.go. By its behaviour, simplefeatures 0.50 takes the line's end for boundary; its code was not read. **Fix:** take a collection's union first.

## Fix

None has landed. Any cause or fix above comes from reading the code.

## Tests

`test_A9_a_collection_of_shapes_contains_a_point_inside_its_polygon`, expected to fail.
