# Bug 2046: One malformed Parquet file ended node after node

State: fixed

Found by: an independent test of the guards (G1).

## How it showed

A footer of 16 MB of the byte 0xFC overflowed the stack of an index node. The task then went to the next. On three machines with every role, the logs lost their majority.

## Cause

The Thrift decoder recurses without a limit, Go cannot recover from a stack overflow, and the coordinator repeated a task for ever.

## Fix

Each footer and page header is [walked within limits](../../internal/storage/parquetio/thrift.go) on depth, size and count before it is decoded. The walk uses the reader of the library, so the two agree on what the bytes mean.

For files that nobody has thought of, the coordinator [counts the processes](../../internal/role/coordinator/import_losses.go) that hang up on a task which reads the input, and that the membership then shows to have ended. These ways of telling a bad file from an ordinary kill were considered:

| Way | Why not |
|---|---|
| Fail at the second loss | Killing and restarting one node twice would fail a sound job |
| Keep the crash output of the runtime | The kernel kills for memory with the same signal as an operator, and a node that stays down tells nothing |
| Decode in a child process | It is the only exact way, but needs the store and the definition passed to another process |

So a task waits up to 15 s for a node that it has lost. The job fails if two of its nodes are then down, or four processes have ended. The count is in the memory of the coordinator, and starts again with a new one.

## Tests

`TestAFilePastALimitIsRefusedBeforeItIsDecoded`, `TestATaskFailsItsJobOnlyIfItsNodesStayDownOrKeepEnding` and `test_a_file_that_ends_two_index_nodes_is_not_given_to_a_third`.

## Cost

An index node that dies during a scan delays the job by up to 15 s. Two that are killed in turn on the same split, and left down, fail a sound job, which must be started again. Footers and headers are read twice.
