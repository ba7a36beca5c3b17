# Bug 602: Filters over collections of shapes are refused as too costly

State: open

Found by: an independent test of the fixes of definitions, expiry and shapes.

## How it showed

Each of 6,000 rows had a collection of eight separate polygons. `st_contains` and `st_within` were refused after 9 s. 9c5d3a5 answers in 3 s.

## Likely cause

Since the fix of bug 459, `dissolve` joins the polygons of every row, even if their boxes do not meet.

## Tests

`test_filter_over_collections_of_separate_polygons`.
