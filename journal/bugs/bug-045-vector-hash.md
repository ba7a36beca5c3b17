# Bug 45: a vector made to share another's hash was returned and scored in its place

State: fixed

Found by: the independent review of 624ed7e.

## How it showed

Beyond the query nodes' cache of vectors, a get or an exact search gave one row the vector of another.

## Cause

Vectors with equal hashes are taken to be equal: they are fetched from the store once, and a row whose hash is the query's is scored without
a fetch. The hash was XXH64, for which a writer can make a collision in a millisecond.

## Fix

The hash is now the first 128 bits of a SHA-256, wherever it is used. Keying the fetches by row would have left the other uses, and would fetch
every copy of a common vector.

## Tests

`TestVectorsMadeToShareAChecksumHaveDifferentDigests`, `test_vectors_with_the_same_hash`, `test_rows_whose_vectors_share_a_hash` and
`test_vectors_with_one_hash_are_told_apart`.

## Cost

Beyond the cache, a row takes 8 more bytes on a query node's disk, and a SHA-256 when it is loaded or fetched. The time was not measured.
Pages between nodes carry the longer hash, in version 29 of the protocol. No file in the store has it.

## Review

See the [independent review](../reviews/review-of-the-fixes-to-recall.md).
