# Bug 602: Filters over collections of shapes are refused as too costly

State: fixed

Found by: an independent test of the fixes of definitions, expiry and shapes.

## How it showed

Each of 6,000 rows had a collection of eight separate polygons. `st_contains` and `st_within` were refused after 9 s. 9c5d3a5 answers in 3 s.

## Cause

Since the fix of bug 459, `dissolve` joined the polygons of every row, even those that meet no other.

## Fix

Only polygons that meet another are joined. The rest go into the area as they are.

We also tried joining polygons without holes all at once. It saved a quarter of the work, but made one of 6,000 random pairs wrong, so we left it out.

## Tests

`test_filter_over_collections_of_separate_polygons`, and `TestSeparatePolygonsAreNotJoined`.

## Cost

Polygons that touch or overlap are still joined for each row, as bug 459 needs. A chain of eight 12-gons is charged about 2.3 ms, so a filter that meets over about 4,000 such rows on a node is refused.
