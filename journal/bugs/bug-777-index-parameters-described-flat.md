# Bug 777: an index's nested `params` are described flat, and as strings

State: open

Found by: an independent test of [the differences from Milvus](../testing/milvus-differences.md).

## How it showed

An index created by the ORM or REST with `"params": {"nlist": 64}` is described to the ORM with `"nlist": "64"` and no `params`.
So `index.params["params"]` raises, and an index is unequal to its own definition. docs/compatibility.md says that build parameters are described back. Ten of Milvus's cases fail on it.

## Likely cause

`addIndexes` in internal/api/milvus/index.go merges the members of `params` with the other pairs, and `describeIndexOnce` returns that map. Milvus returns the pairs that it was given.

## Tests

`test_index_parameters_are_described_as_given`, which is expected to fail. In its control: flat parameters come back as given.
