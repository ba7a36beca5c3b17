# Bug 701: One caller could evict others' calibration of recall, or hold the sampler

State: fixed

Found by: an independent reading of the project's records (K29).

## How it showed, and its cause

Both come from reading the code.

- A collection keeps the calibration of 128 kinds of search, and dropped the least recently used. So 128 searches of new kinds evicted every other.
- A gateway took one sample at a time, and one with a costly filter can take 10 s.

K29's crafted vectors were [bug 45](bug-045-vector-hash.md). The short fingerprint that is still used can move a score only within its error.

## Fix

Each of a kind's first 64 searches [keeps it](../../internal/index/recall/calibrator.go) for 1,024 searches longer. The credit is bounded, so old kinds still make way when the traffic changes.
A caller who repeats each of 128 kinds as often as others use theirs can still evict those. They then start again from the prior.

Searches with costly filters have a [sampler of their own](../../internal/cluster/reader/sample.go). A small filter that proves costly only as it runs still uses the common one.

## Tests

`TestKindsThatAreUsedOnceEvictNoRegularKind` and `TestCostlyFiltersHaveASamplerOfTheirOwn`.

## Cost

A gateway may take two samples at once.
