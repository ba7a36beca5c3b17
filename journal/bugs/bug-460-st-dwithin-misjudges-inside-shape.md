# Bug 460: `st_dwithin` misjudges the inside of a shape across the 180th meridian

State: fixed

Found by: an independent reading of the project's records (K21).

## How it showed, and its cause

`st_dwithin` misjudges the inside of a shape across the 180th meridian.

## Fix

Edges were measured the shorter way round the globe, but the inside was found on a flat map, for lines as well as polygons. Now a line has no inside, and a ring's is found on a map whose east and west sides are joined.
A ring round the globe surrounds the nearer pole. Edges from -180 to 180 still draw a band.

We did not move to great circles for the inside. That would put points outside large boxes that the manual says are inside, and for which `st_contains` holds.

## Tests

`test_K21_st_dwithin_knows_the_inside_of_a_shape`, and `TestTheInsideOfAShapeOnTheGlobe`.

## Cost

For `st_dwithin`, a polygon with an edge over 180 degrees wide now lies the shorter way round. The other relations stay on the plane, as documented.
