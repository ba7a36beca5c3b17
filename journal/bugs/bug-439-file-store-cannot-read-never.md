# Bug 439: A file that the store cannot read is never mended, and stops all sealing

State: open

Found by: an independent test of sealed files (S3).

## How it showed, and its likely cause

- Kind: lost data after a restart; hang of the handoff. Promise: P69 (an altered file "is replaced from the query nodes' copies").
- What happens: the store answers every read of one base file with 500 InternalError, while all else works. A restarted query node never loads the region. A restarted index node fails EVERY seal of the collection, for ever, so the backlog can only grow.
  The other query node has all the rows, but nobody borrows them, and its restart loses them. Status does show `sealing_stalled` and `query_node_behind` with the file's name, but never `file_damaged`, whose advice is to keep the query nodes running.
  The same damage is mended in seconds if the store hands out the bad bytes.
- Trigger: one unreadable object, and restarts of a query node and the index node.
- Repeats: 3 of 3 for the stall, 2 of 2 for the loss. Control (the store returns the bad bytes) passes 2 of 2.
- Cause: internal/storage/segment/file.go `fill` makes a DamageError only of ErrShort and ErrNotFound. So cellmap/cache.go `readAll` fails the whole atlas, and indexer/input.go `holding` does not turn to the owners.
- Fix: count a file as damaged when reads of it keep failing while other objects can be read. A false report "costs some work, and never a row" (planner/damage.go).
- Test: test_S3_a_file_that_the_store_cannot_read_is_mended (the project's in-memory S3 server)
- On real SeaweedFS (1 run, no control): with 4 KiB of its volume file zeroed at the start of that object, reads of the object hang instead of giving 500. Nothing was mended, and sealing was still stalled when the run ended after 24 s. So the fix must cover timeouts too.

## Fix

None has landed. Any cause or fix above comes from reading the code.

## Tests

`test_S3_a_file_that_the_store_cannot_read_is_mended`, expected to fail.
