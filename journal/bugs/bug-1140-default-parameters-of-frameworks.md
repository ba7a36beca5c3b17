# Bug 1140: the default search parameters of frameworks were refused

State: fixed

Found by: an independent test with outside reports, files and libraries.

## How it showed

With a sparse embedding, langchain-milvus 0.4.0 could not search at all. It sends `drop_ratio_build`. Its defaults for SCANN have `search_k`, which ca3a802a refused too.

## Cause

Milvus ignores any parameter that it does not know, so frameworks send stale ones, and those that build an index. Tidewater refuses what it does not know, and its list had only the parameters of Milvus's current searches.

## Fix

`tuningParams` has all of LangChain's defaults, further tuning parameters, and those that build the indexes that Tidewater accepts.

Ignoring every unknown parameter would end this kind of fault. But a misspelt `exact` or `max_staleness_ms` would then silently give a weaker answer, so the list stays.
`bm25_k1` and `bm25_b` are still refused in a search, since their sender expects other scores.

## Tests

`test_default_parameters_of_every_index` reads LangChain's own table, so a new version's additions will show. `test_sparse_embedding_with_default_parameters` and `test_a_search_ignores_the_parameters_that_built_an_index` cover the rest. Of other frameworks, only LlamaIndex has been run.

## Cost

A parameter that is not one of the search's own is compared with 36 short strings.
