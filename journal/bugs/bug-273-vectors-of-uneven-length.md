# Bug 273: an SDK joins vectors of wrong lengths, and they are stored shifted

State: shown impossible

Found by: an independent review.

## How it showed

In a collection of four dimensions, Node and pymilvus both inserted vectors of lengths 3, 4, 5 and 4. The first three rows were stored with parts of their neighbours' vectors.

## Cause

A gRPC insert has one flat list of floats and one dimension. The SDKs join the vectors without checking each.

## Fix

None is possible in the server, since four vectors of length 4 make the same bytes. A batch with the wrong total is refused, and so is any such batch over REST. The caller must check each vector's length.
It has not been reported to the SDKs' makers.

## Tests

`test_vectors_of_uneven_length`, which is expected to fail.

## Cost

None.
