# Narrow vectors

## The problem

Users with Float16, BFloat16 or Int8 embeddings expect to send them as they are, and not to pay for floats. Every kernel, the clustering and every row in memory use float32.

| Option | Verdict |
|---|---|
| A type of row for each precision | It touches every kernel and every role. Searches read codes and not vectors, so none would be faster |
| Narrow any block whose values happen to fit, with no schema | It needs no plumbing. But a float collection of small integers, as SIFT is, would lose its loads without a copy, and its costs would depend on its data |
| **Floats in memory, narrow in the files that last** | Chosen. A float32 holds each type exactly |

Only the last was built. The precision takes the top byte of a block's dimension, and two spare bits of a row's origin, so one vector is still read by range with no further request. No byte of a float collection changes.

An index node checks that a block narrows without loss, and otherwise stores floats. Rows are found again by the hashes of their vectors, so one that some path had failed to round must not change.

## What is left

Logs, feeds and seal files hold a row for seconds, and still have floats. So does a query node's cache of original vectors, which is bounded; narrowing that would let it hold two to four times as many.
