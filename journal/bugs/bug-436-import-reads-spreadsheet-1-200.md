# Bug 436: Import reads a spreadsheet's `1.200` as 1.2, and refuses one of its forms of a table

State: fixed

Found by: an independent test of the operator's tools (O13).

## How it showed, and its cause

- Kind: wrong answer; other promise. P246, P245.
- (a) With `--create`, stocks `1.200` and `15.000` are stored as 1.2 and 15.0, with no warning beyond "(Double)" in the printed fields. An integer field refuses the same cells as "may separate thousands". Cause: internal/data/record/infer.go `cellKind`.
- (b) A CSV whose lines end in CR alone gets 'extraneous or missing " in quoted-field … --delimiter'. The right message in `readHeader` (internal/storage/dataset/csv.go) is not reached if any line ends in a quoted cell, as a vector is.

## Fix

(a) `--create` refuses a column whose every cell could be an integer with points between its thousands, if some cells have no point or the delimiter is not a comma.
Refusing every such column would refuse clean files written with three decimals, such as latitudes. Keeping it as text would break filters in silence.
A field that is already Float or Double takes `1.200` as 1.2, as its declaration asks.

(b) The bare return is noticed before the line is parsed.

## Tests

`test_O13_table_as_a_spreadsheet_saves_it`.

## Cost

A regular expression for each cell, until a column has one that rules the doubt out.
