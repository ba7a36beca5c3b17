# Bug 2192: An import undoes a takedown in a collection that has just been dropped

State: fixed

Found by: an independent test of the fixes to imports. 9f9d0494 has it too.

## How it showed

A key was deleted after the data was read. Its collection was dropped and created again, and an import listed the key again with no warning. With no fault that happened in 4 rounds of 12. If the earlier log had a clock that was ahead, the window is as long as the difference.

## Cause

As in [bug 2191](bug-2191-namesakes-truncate-taken-for-a-takedown.md), the time of the delete is lowered. [The leader](../../internal/role/stream/shard/imported.go) then finds it no later than the data.

## Fix

The record returns each delete's time as it was stamped (`KeyPast.Stamped`), beside the time that is lowered to the new log's start. An import compares the first with its data's time, and the second with relistings. To return the time was not enough: the leader did not read the record when the data's time was after its first entry, and the command lowers that time to the new log's present. So a leader that may have inherited now reads the record for every keyed batch. Copies and dry runs ask about times in their own log, and are judged as before.

One lookup for each batch in a collection whose name has been used before, and one for each new leader elsewhere. Such a batch waits if the record cannot be read. A leader cannot tell `--as-of now` from a time that was lowered to the present. So if the dropped log was ahead, its takedowns count even then, until their times have passed. The import names those keys, and a plain upsert lists them again.

## Tests

`test_an_import_keeps_a_namesakes_takedown`.
