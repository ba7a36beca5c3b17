# Indexing arrays and points

## The problem

A new user's trial found tags awkward: arrays were refused, and a JSON list was unindexed and five times slower. Distance needed flat-earth arithmetic.
The scalar index has one mark for each row, in two layouts: by cell, for a search that probes cells, and by list, for one that reads all the rows that pass. An array has many values, and a point two.

## Arrays

| Option | Verdict |
|---|---|
| Index `array_contains(tags, "x")` as a Boolean operand | No new code, but an index for each tag, and only six operands are indexed on demand. Not built |
| A 16-bit Bloom filter as the row's mark | By arithmetic, five tags set 28% of the bits, and there are no lists, so a rare tag still visits every cell. Not built |
| A separate inverted index of row numbers | It has no short codes beside it, so each candidate is a cache miss. See [filter-layout.md](filter-layout.md). Not built |
| **The same lists, with an entry for each element** | Chosen. Planning, combining with other fields, deltas and repacking are shared |

The layout by cell is left blank. A search probes cells only when the lists hold over 2,000 entries and 1,000 more for each cell, and so many rows then pass that matching the candidates is cheap.
The growing side keeps eight bytes a row, so there a 64-bit Bloom filter serves.

`_any` can meet a row once for each value, so it drops repeats with a bitmap. Two tests of one scalar are intersected under `and`; two tests of one array must not be.

An entry takes what a scalar index takes for a row, so a reader could have made a node index 4,096 elements a row. An array of over 64 elements, or 8 if nobody created the index, gets one entry that every test passes.

## Points

An R-tree would again give row numbers with no codes. A Z-order key is one operand, but a circle becomes many ranges. Neither was built.
A spatial test becomes two ranges, on x and y, which are ordinary operands: the narrower drives, and the other's marks lie beside its lists. The price is a scan of marks along a whole strip of the map.

simplefeatures has all the OGC relations in pure Go, where orb and go-geom lack most. Its overlay takes memory for each crossing of two edges, so that is limited to 512 vertices. A point in a polygon needs no overlay.

## Measured

`BenchmarkRareValues` in package sealed: k = 10 in one region of 50,000 rows, three runs on four cores of a busy AMD EPYC. One row in 1,000 has too long an array, and a line for its place, so every indexed search of those fields also has those 50 to rule out.

| Filter | Rows that pass | No index, ms | Indexed, µs |
|---|---|---|---|
| A scalar, `in` two values | 200 | 4.2 to 5.1 | 21 to 25 |
| `array_contains` | 200 | 4.7 to 6.3 | 55 to 58 |
| `array_contains_any` of two | 300 | 2.1 to 3.4 | 66 to 74 |
| `st_dwithin` | 50 | 9.3 to 10.4 | 123 to 133 |

## What went wrong

The first version was merged before its tests, and had three faults that they found at once. An `or` of two elements kept only the first one's Bloom bit. An array or a shape was ranked as null, so an index hid every row from `is not null`.
And the library's zero Geometry cannot be printed, which failed every shape but a point. The test now checks, for each filter and its negation, that the sieve admits a row that passes.
