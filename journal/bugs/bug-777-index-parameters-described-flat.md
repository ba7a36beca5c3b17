# Bug 777: an index's nested `params` are described flat, and as strings

State: fixed

Found by: an independent test of [the differences from Milvus](../testing/milvus-differences.md).

## How it showed

An index created by the ORM or REST with `"params": {"nlist": 64}` is described to the ORM with `"nlist": "64"` and no `params`.
So `index.params["params"]` raises, and an index is unequal to its own definition. docs/compatibility.md says that build parameters are described back. Ten of Milvus's cases fail on it.

## Cause

`addIndexes` in internal/api/milvus/index.go merges the members of `params` with the other pairs, and `describeIndexOnce` returns that map. Milvus returns the pairs that it was given.

## Fix

An index also keeps the `params` object as it came, and is described with it in place of its members. Indexes are still compared by their flat parameters, so either form repeats the other.
REST gives both forms as before, and an index that REST created is still described flat to the SDKs.

## Tests

`test_index_parameters_are_described_as_given`.

## Cost

An index that was created before cluster version 34 stays flat. A program that gave nested parameters and read them back flat must read them from `params`.
