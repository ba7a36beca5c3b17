# Bug 2192: An import undoes a takedown in a collection that has just been dropped

State: open

Found by: an independent test of the fixes to imports. 9f9d0494 has it too.

## How it showed

A key was deleted after the data was read. Its collection was dropped and created again, and an import listed the key again with no warning. With no fault that happened in 4 rounds of 12. If the earlier log had a clock that was ahead, the window is as long as the difference.

## Cause

As in [bug 2191](bug-2191-namesakes-truncate-taken-for-a-takedown.md), the time of the delete is lowered. [The leader](../../internal/role/stream/shard/imported.go) then finds it no later than the data.

## Fix

None yet. The time could be compared before it is lowered, or a new log could begin after its namesake's last entry.

## Tests

`test_an_import_keeps_a_namesakes_takedown`.
