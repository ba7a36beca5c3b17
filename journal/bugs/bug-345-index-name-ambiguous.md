# Bug 345: an index on a JSON path could not be dropped by its own name

State: fixed

Found by: an [independent review](../reviews/review-of-text-and-hybrid-search.md), in Milvus's own tests. No release had it.

## Cause

The first index on a path into `info` is named `info`. A later index on the whole field also answered to that, as the name that Milvus would give it.
A drop was then refused as ambiguous, and pymilvus could describe neither.

## Fix

A name that some index has means only that index.

## Tests

`TestAnIndexsOwnNameComesBeforeAnothersSecondName`, in internal/api/milvus.
