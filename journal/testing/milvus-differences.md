# The differences that Milvus's own tests find

In 387 cases of Milvus 2.6.22's end-to-end tests, run with pymilvus 2.6.17, Tidewater accepts a call that should be refused, or gives another result.
This entry sorts them by cause. The causes are model-labelled. No Milvus server was run: what Milvus does is taken from its tests and source.

## Method

1. The cases were run again, and each failure's error, frames and server errors were recorded. That run missed one case, with an index name of 256 characters. Run apart, it failed as before.
2. Cases were grouped by the line that failed. Each group got a cause from its record and, where that did not settle it, from the test's source or a probe of a cluster. A script checked that each case has exactly one cause.
3. Names mislead: tests of an array's capacity fail because their set-up creates no row. So the 56 gRPC cases put down to skipped keys were run again, with a client that writes missing keys by a plain upsert. All passed, the wording of errors aside.

A case counts under its first failure. Outside those 56, its later assertions have not run, and may hide other differences.

## Causes

"Accepted" and "Result" count the two kinds of failure. A section is one of docs/compatibility.md, and "added" means that it gained words for this entry.
Those were judged deliberate because they lose no data and give no wrong answer; a record of each decision was not found.

| Cause | Accepted | Result | Cases | Where it is stated | Example |
|---|--:|--:|--:|---|---|
| An index's build parameters, JSON path and cast type are not checked | 63 | 0 | 63 | [Indexes](../../docs/compatibility.md#indexes), added | `test_hnsw_sq_build_params` |
| A partial update skips a key that has no row. Most of these cases create their rows with one | 10 | 50 | 60 | [What is supported](../../docs/compatibility.md#what-is-supported) | `test_array_partial_op_append_all_types` |
| An index on a JSON path has another default name | 0 | 37 | 37 | [Other differences](../../docs/compatibility.md#other-differences) | `test_milvus_client_diff_index_same_field_diff_index_name_diff_index_params` |
| The values of a search's tuning parameters are not checked | 34 | 0 | 34 | [Consistency](../../docs/compatibility.md#consistency), added | `test_ivf_rabitq_search_params` |
| A field may have the name of a function or an operator | 24 | 0 | 24 | [Other differences](../../docs/compatibility.md#other-differences), added | `test_milvus_client_collection_field_name_with_keywords` |
| Any index type serves any field of its kind | 18 | 0 | 18 | [Other differences](../../docs/compatibility.md#other-differences), added | `test_milvus_client_int8_vector_create_not_supported_cpu_index` |
| A key that is written twice is one row, so counts are lower | 0 | 17 | 17 | [What is supported](../../docs/compatibility.md#what-is-supported) | `test_insert_multi_times` |
| A missing JSON member is unequal to everything, in reads | 0 | 16 | 16 | [Filters](../../docs/compatibility.md#filters) | `test_json_path_index_unknown_semantics_query` |
| A collection is loaded from its creation | 5 | 9 | 14 | [Other differences](../../docs/compatibility.md#other-differences) | `test_collection_created_by_sdk_describe_by_restful` |
| Filters may compare JSON paths, compute with two fields, and test an element for null | 14 | 0 | 14 | [Filters](../../docs/compatibility.md#filters), added | `test_milvus_client_search_null_expr_array_element` |
| Index names are not checked | 11 | 0 | 11 | [Indexes](../../docs/compatibility.md#indexes), added | `test_index_with_invalid_index_name` |
| `row_count` leaves out deleted rows, and needs no flush | 0 | 8 | 8 | [Other differences](../../docs/compatibility.md#other-differences) | `test_delete_query_after_handoff` |
| Properties that tune Milvus are accepted whatever the indexes | 5 | 1 | 6 | [Other differences](../../docs/compatibility.md#other-differences), added | `test_bitmap_offset_cache_on_not_bitmap_fields` |
| Nothing need be released before it is altered or dropped | 4 | 1 | 5 | [Other differences](../../docs/compatibility.md#other-differences) | `test_milvus_client_alter_index_default` |
| A key is in one partition at most | 0 | 5 | 5 | [What is supported](../../docs/compatibility.md#what-is-supported) | `test_partition_upsert_same_pk_in_different_partitions` |
| An iterator leaves out rows deleted since its snapshot | 0 | 4 | 4 | [Iterators and long reads](../../docs/compatibility.md#iterators-and-long-reads) | `test_query_iterator_normal` |
| Segment info lists regions, not shards | 0 | 4 | 4 | [Other differences](../../docs/compatibility.md#other-differences) | `test_bitmap_insert_before_loading` |
| `GetMetrics` is refused as unlisted, and the test parses the empty reply | 0 | 4 | 4 | [Top](../../docs/compatibility.md) | `test_load_balance_with_all_dst_node_not_exist` |
| An upsert or a partial update keeps its key under auto IDs | 0 | 4 | 4 | [Other differences](../../docs/compatibility.md#other-differences) | `test_upsert_with_auto_id` |
| A collection loads without a vector index | 3 | 0 | 3 | [Indexes](../../docs/compatibility.md#indexes) | `test_milvus_client_load_collection_without_index` |
| A truncated collection's segments are listed until compacted | 0 | 3 | 3 | [What is supported](../../docs/compatibility.md#what-is-supported) | `test_milvus_client_truncate_collection` |
| Compaction plans list no merges | 0 | 3 | 3 | [Other differences](../../docs/compatibility.md#other-differences) | `test_compact_after_index` |
| A partial update works while released | 3 | 0 | 3 | [What is supported](../../docs/compatibility.md#what-is-supported) | `test_milvus_client_partial_update_after_release_collection` |
| One upsert may name a key twice | 3 | 0 | 3 | [What is supported](../../docs/compatibility.md#what-is-supported), added | `test_milvus_client_partial_update_same_pk_same_field` |
| A scalar field or a path may have two indexes | 2 | 0 | 2 | [Indexes](../../docs/compatibility.md#indexes), added | `test_milvus_client_different_index_name_same_json_path` |
| A query's offset applies without a limit | 0 | 2 | 2 | [Other differences](../../docs/compatibility.md#other-differences), added | `test_milvus_client_query_pagination_without_limit` |
| No `timezone` is described by default | 0 | 1 | 1 | [Other differences](../../docs/compatibility.md#other-differences) | `test_milvus_client_alter_collection_default` |
| An Int8 field takes a default that is sent as an Int64 | 1 | 0 | 1 | [Other differences](../../docs/compatibility.md#other-differences), added | `test_milvus_client_create_collection_non_match_default_value` |
| A vector may have one dimension | 1 | 0 | 1 | [Limits](../../docs/compatibility.md#limits), added | `test_milvus_client_collection_vector_invalid_dim_default_schema` |
| A time that falls in the year 10000 in the zone asked for comes back in UTC | 0 | 1 | 1 | [Other differences](../../docs/compatibility.md#other-differences), added | `test_milvus_client_timestamptz_query` |
| `partitionkey.isolation` restricts no filter | 0 | 1 | 1 | [Other differences](../../docs/compatibility.md#other-differences) | `test_par_key_isolation_with_unsupported_expr` |
| A refusal is worded differently | 0 | 1 | 1 | [Errors and retries](../../docs/compatibility.md#errors-and-retries), added | `test_par_key_isolation_without_partition_key` |
| REST describes a default as a plain value | 0 | 1 | 1 | [REST](../../docs/compatibility.md#rest) | `test_create_collections_with_nullable_default` |
| A JSON field may have a default | 0 | 1 | 1 | [Other differences](../../docs/compatibility.md#other-differences) | `test_create_collections_with_json_field_default` |
| **Deliberate** | 201 | 174 | 375 | | |
| An index's nested `params` are described flat | 0 | 10 | 10 | [Bug 777](../bugs/bug-777-index-parameters-described-flat.md) | `test_index_default` |
| An empty value passes for a true-or-false property | 1 | 0 | 1 | [Bug 778](../bugs/bug-778-empty-value-turns-a-switch-off.md) | `test_milvus_client_alter_index_unsupported_value` |
| An iterator across a switch of its alias rightly fails, but says "dropped and created again" | 0 | 1 | 1 | [Bug 882](../bugs/bug-882-iterator-across-a-switch-blames-a-drop.md), since fixed | `test_milvus_client_search_iterator_alias_different_col` |
| **Bugs** | 1 | 11 | 12 | | |
| **All** | 202 | 185 | 387 | | |

## Does a delete remove more rows than in Milvus?

Yes, and with no error. Deletes by 44 filters were tried on eight rows, whose `a` was a number, missing, null, a string or a list. `a != 2` was also tried on sealed rows, with the same result.

| Delete | Tidewater | Milvus 2.6.22 | Verdict |
|---|---|---|---|
| `a != 2`, `a not in [2]`, `not (a > 2)`, `a + 1 != 3` or `array_length(a) != 0`, if some row has `a` | Also removes rows whose `a` is missing, null or of another type | Its tests of queries pass none of those | [Bug 775](../bugs/bug-775-negated-delete-removes-rows-without-the-member.md) |
| `a != 2`, if no row has `a` | Refused | Matches nothing | Safe |
| A negation on a null scalar, array or JSON field, or past an array's end | Keeps the row | Not compared, since nothing more is removed | Safe |
| `true`, `1 == 1`, `not false` | Removes every row | Refused, by its source | [Bug 776](../bugs/bug-776-delete-by-a-constant-filter.md) |
| Two JSON paths compared, arithmetic on two fields, `r[0] is null` | Removes the rows that match | Its tests of searches expect a refusal | Deliberate |
| `id < 2**3/3` | Removes keys 0 to 2 | The bound is 2, by its source, so key 2 stays | Deliberate: a quotient of a power keeps its fraction |
| By filter, with the collection or a partition released | Removes the rows that match, though a query does not show them | Needs a query, so it presumably fails or skips them | Judged right for a takedown, and now stated |

## Every small difference, at cluster version 38

Every vector is indexed in Tidewater's own way, whether or not you create an index. Creating one
on a dense vector field sets its metric, which is L2 until then, and COSINE if the request names none.
The type FLAT makes every search exact. A scalar index readies its field for [filters](../../docs/compatibility.md#filters). Other types and build parameters are recorded
and described back, within `params` if an SDK gave them so, and change nothing. An index is always `Finished`; `pending_index_rows` says how far it is behind.
It is the number of unsealed changes if those exceed 5% of the stored rows, or if seals are late. Otherwise it is the number of rows in regions that have
yet to be split or rewritten, leaving out routine compaction while writes go on. After a load, flush and wait for it to reach zero before you measure searches.
An index's `total_rows` is exact unless over 4,096 changes are unsealed. It then includes deleted rows that await compaction; `count(*)` is always exact.

An index's name, build parameters, `json_path` and `json_cast_type` are not checked. A scalar field or a path may have several indexes.

- A collection is loaded from its creation. Release stops reads until the next load, but frees no memory. A delete by filter reaches released collections and partitions too.
- Nothing need be released before it is altered or dropped. Any type of scalar index serves any field but a Geometry, and `partitionkey.isolation` restricts no filter.
- Any supported type of vector index serves any type of vector. The [properties that tune Milvus](../../docs/guide/schemas.md#change-a-live-collection) are accepted whatever the indexes.
- Only the properties that were set are described, so there is no `timezone` by default. A JSON field may have a default value, and a field may have the name of a function or an operator, such as `array_length` or `like`.
- An Int8 field's default may be sent as an Int64.
- A time that falls in the year 10000 in the zone asked for comes back in UTC.
- Unless they are given names, the first index on a path into a JSON field is named after the field, and the others as in `info/size/eu`.
  Each can also be described or dropped by the name that Milvus gives it, unless another index has that name. A path may have several indexes. Their `json_path` and `json_cast_type` are not checked, since they change nothing.
- No vector field needs an index, one that was just added can be searched at once, and any type of dense index serves any dense vector. A search can be grouped by a float. An index may have any name, and an array's element may be tested for null.
  A decay ranker takes a nullable field, and lowers a negative score, which Milvus raises towards 0. Weights that are all 1 may outnumber the searches, as those of langchain-milvus 0.4.0 come to.
- A geometry that is invalid by the OGC's rules, such as a multipolygon whose parts overlap, is refused.
- `row_count` is an exact, strong count of live rows. Milvus counts only flushed rows, and includes deleted ones.
- A key has one row, however often it is inserted, where Milvus stores and counts each. An upsert may name a key twice, and the last wins.
- Raising a TTL never brings back a row that has [expired](../../docs/guide/expiry.md), as it can in Milvus.
- A query's `offset` applies even without a `limit`, where Milvus ignores it.
- A filter may compare two JSON or dynamic fields, do arithmetic on several fields, and test arithmetic with `in`. `== null` is refused in favour of `is null`.
- A vector may have one dimension, and an integer field's default may be any integer that fits it.
- A query returns rows by rising key. With no limit it returns every match, or is refused as too large.
  However many rows there are, they come from one snapshot. An `offset` applies even without a limit.
- A get, or a filter such as `id in [...]`, asks only the query nodes that may hold those keys. The gateways build a
  directory for that once gets arrive, and drop it ten minutes after the last. It takes about 11 bytes a row, divided among them.
  `tidewater_keyed_reads_total`, `tidewater_keyed_read_calls_total` and `tidewater_directory_bytes` show it at work.
- A delete by filter removes a row only if it matches at the moment of its deletion, and removes every row that
  matches throughout the call, however often it is rewritten. It is atomic for each row, not for the whole call: a row
  that begins to match during the call may stay. It counts the rows that it removed. A delete by keys counts the keys, present or not.
- Auto IDs are unique across a cluster's collections, restored copies included, and not consecutive.
- An insert with auto IDs never replaces a row, even one whose key came from an upsert. If an upsert takes one of its IDs while it
  is under way, that row is written a moment later under another. A gateway's first such insert reads the collection, so it needs the query nodes.
- An upsert keeps the keys that it is given, even in a collection with auto IDs.
- The segment ID in a Flush reply is only a ticket for GetFlushState. Segment info lists regions, which do not follow shards.
  Compaction plans list no merges, and a target size is ignored. `GetMetrics` is refused, so list the nodes with `tidewater status`.
