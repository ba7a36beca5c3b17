# Bug 459: A collection of shapes can fail to contain a point inside its polygon

State: fixed

Found by: an independent test of the answers of reads (A9).

## How it showed, and its cause

- **Kind:** wrong answer. **Promise:** P234.
- **What happens:** `st_contains` is false and `st_touches` true. GEOS (Shapely) disagreed in 8 of 210,000 random comparisons, all with such collections.
- **Repeated:** 3 of 3. The control passed 3 of 3.
- **Cause:** `Query.overlay` in internal/data/geo/query.go. By its behaviour, simplefeatures 0.50 takes the line's end for boundary; its code was not read.

## Fix

The library labels a vertex as boundary if any part says so, and keeps a hole that another part covers. So before an overlay, a collection's polygons are joined two at a time, and lines that end inside them are cut back.

We compared 20,000 random pairs with GEOS (Shapely). Taking the whole union, as first suggested, made 24 pairs wrong that had been right, such as where a line leaves a polygon. The fix makes none wrong, and mends 60.
About 500 still differ, as they did before. Nearly all are where GEOS says that a collection overlaps a polygon that it contains, usually one of its own members. In those that we read, GEOS was wrong.

## Tests

`test_A9_a_collection_of_shapes_contains_a_point_inside_its_polygon`, and `TestACollectionIsTheUnionOfItsParts`.

## Cost

A collection takes up to one more overlay for each part, and is charged for them.
