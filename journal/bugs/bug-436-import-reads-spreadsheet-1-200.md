# Bug 436: Import reads a spreadsheet's `1.200` as 1.2, and refuses one of its forms of a table

State: open

Found by: an independent test of the operator's tools (O13).

## How it showed, and its likely cause

- Kind: wrong answer; other promise. P246, P245.
- (a) With `--create`, stocks `1.200` and `15.000` are stored as 1.2 and 15.0, with no warning beyond "(Double)" in the printed fields. An integer field refuses the same cells as "may separate thousands". Cause: internal/data/record/infer.go `cellKind`. Fix: refuse or keep as text a column whose every point is followed by exactly three digits, at least if the delimiter is not a comma.
- (b) A CSV whose lines end in CR alone gets 'extraneous or missing " in quoted-field … --delimiter'. The right message in `readHeader` (internal/storage/dataset/csv.go) is not reached if any line ends in a quoted cell, as a vector is. Fix: look for a bare CR before parsing.

## Fix

None has landed. Any cause or fix above comes from reading the code.

## Tests

`test_O13_table_as_a_spreadsheet_saves_it`, expected to fail.
