# Bug 140: a copy whose opening was stalled shows a deleted row until the next replay

State: open

## How it showed

The write that opens a restored copy was stalled for 8 s, and no client called the copy. A row was taken down in the original meanwhile.
The copy then opened, and returned that row until the gateway had replayed deletes once more. That usually takes tens of milliseconds, and the test makes it take longer.
The command was still running. If it is killed before the write reaches the store, the copy stays closed.

## Cause

This is what remains of [bug 10](bug-010-killed-restore-opens.md). The gateway checks the age of its last replay before it writes the catalog, and nothing bounds how long that write takes.

## Fix

There is none yet. The opening could carry the positions of its replay, and each gateway could hold back reads until the deletes up to the opening have been applied.

## Tests

`test_copy_whose_opening_stalled_never_shows_a_deleted_row`, which is expected to fail.

## Cost

None, since nothing has changed.
