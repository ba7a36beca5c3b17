# Bug 343: a hybrid search of ten rows was refused as too large

State: fixed

Found by: an [independent review](../reviews/review-of-text-and-hybrid-search.md), which ran the fuzzer on fresh seeds. Two runs of seven failed: 13384943, and 174982936 with stateless gateways. No release had it.

## Cause

The branches' limits were added up, as if the reply held every row of each. With 4,096 dimensions among the output fields,
two branches of 16,384 passed the limit on a result, although the collection had 244 rows. The message also called the branches vectors.

## Fix

Each branch is checked, and charged for in advance, as a search of its own. The reader already counted the rows that all of them find, and refuses those past 512 MiB.
That alone was not enough: 1,024 branches of 16,384 rows then worked for 39 s, on busy cores, before they were refused. So limits that add up to over 5 GiB are still refused at once.
Reading the fields of only the fused rows would be cheaper still, but needs a second round at the same snapshot. It was not built.

## Tests

`TestEachBranchIsSizedAsASearchOfItsOwn`, in internal/api/milvus. The fuzzer is unchanged.
