# Bug 2048: A footer that claimed 2^62 rows spun the coordinator

State: fixed

Found by: an independent test of the guards (G7).

## How it showed

With auto IDs, the job stayed at 1%, and the coordinator used a whole core even after the collection was dropped.

## Cause

It reserved IDs for the count, a block at a time, before any page had been read.

## Fix

A file, and a job, may have up to 2^35 rows. That is 128 blocks of IDs. It also bounds the number of buckets, which followed from the same count.

## Tests

`TestAFilePastALimitIsRefusedBeforeItIsDecoded`.

## Cost

None: the limit is a hundred times the largest import that the design estimates.
