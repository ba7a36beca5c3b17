# Bug 321: a log that had quiesced could keep a deleted row on disk

State: fixed

Found by: an independent review of durability and erasure. It was never released.

## How it showed

A seal was late, and a replica copied its log afresh meanwhile. After the seal the shard quiesced, and one of that replica's files held a deleted row for as long as the collection stayed idle.
It takes trims in quick succession, as on a nearly full disk. A file whose removal had failed once would have stayed too.

## Cause

A replica agreed to quiesce after two trims past its last write. But a trim spares the last 16 entries, so one that follows within 3 s of another does not pass the end of the old file.

## Fix

The log reports which entries its files still hold, and the replica waits for its last write to leave them.

## Tests

`TestAQuietLogHoldsNoDeletedRow`, in test/operations.
