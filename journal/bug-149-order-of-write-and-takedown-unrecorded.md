# Bug 149: a restore leaves out a relisted row if its order after the takedown could not be recorded

State: partly fixed

## How it showed

A key was deleted in a copy, and then written to the original. A new backup of the original, restored under the copy's name, lacked the row. That takes one of these faults,
beginning before the delete has its own checkpoint, which is within about a second of it:

- The store takes no writes, and the gateway that took the write dies before it does again.
- A shard of the copy is stalled, and the gateway that takes the write has not mirrored all the copy's shards up to the delete. It may have started during
  the stall, or the delete may have been made in another shard after the stall began.

The backup still has the row, and a restore under any other name keeps it. The restore warns if the clocks put the write later.

## Cause

This is what remains of [bug 141](bug-141-write-just-after-a-takedown.md). Only a checkpoint in the store orders the two. It needs one position for all the copy's shards.

## Fix

A checkpoint is now taken from the gateway's mirrors when the copy does not answer. That closes the plain case of a stall, and none of those above.

For a gateway that starts during the stall, no fix can both take the write and order it. The gateway sees the same whether the delete was committed before the write, or is still on
its way and commits when the copy resumes. Only clocks could tell, and a wrong guess would undo a takedown. Refusing the write would stop all writes to a healthy collection while its copy is down.

The other cases can be fixed, and that has not been tried. A write would carry its checkpoint, with a position for each shard, in its own log entry, and the seal would store that. This changes
the formats of the log, the record of writes and the backups.

## Tests

`test_restore_keeps_a_row_written_after_its_takedown_though_the_store_was_down_and_the_gateways_died` and the case `gateway restarts` of
`test_restore_keeps_a_row_written_while_the_namesake_that_deleted_it_is_stalled` are expected to fail. The case of several shards was found by reading, and has no test.

## Cost

See bug 141.
