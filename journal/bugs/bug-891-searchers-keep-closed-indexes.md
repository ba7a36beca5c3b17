# Bug 891: A query node's searchers keep the codes of closed indexes in memory

State: fixed

Found by: the study of [a failure of the soak](../testing/the-soak-that-failed.md).

## How it showed

Under steady churn, the heaps of two query nodes of 16 cores climbed for six minutes, to 105 MB in all. Their regions took 23 MB. It is bounded by the searchers' buffers, and no answer was wrong. But it brought the soak's check of P116 near its limit.

## Cause

Each worker reuses its lists of blocks to scan and of rows to rerank. Pointers beyond the lists' lengths stayed until a longer search overwrote them. A small index keeps its codes on the heap, so those could not be collected.

## Fix

`scanProbes` clears what the new list of blocks leaves of the last one, and `rerankWaiting` clears its rows. The heaps now reach 40 MB in twelve minutes.

## Tests

`TestASearcherKeepsNoCodesOfEarlierSearches` fails without the fix, and with only its first half.

## Cost

A search clears 24 bytes for each row that it queues for reranking, and 8 for each block by which its scan is shorter than the last. The time was not measured.
