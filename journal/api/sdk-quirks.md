# One table of the SDKs' quirks

An independent test of the clients found a dozen silent losses and wrong answers. In most, an SDK meant something else by the same bytes than the newest pymilvus does.

## What the SDKs do

| Quirk | Releases | Evidence |
|---|---|---|
| `KeepsRequestID` | pymilvus 2.4 | `set_onetime_request_id` in `grpc_handler.py` |
| `PagesFromLastWrite` | pymilvus 2.4, Go 2.4 | `construct_guarantee_ts`; the Session case in `options.go` |
| `NeverResendsAsync` | pymilvus up to 2.6.2 | `decorators.py` has no branch for coroutines |
| `DropsUnknownFields`, `IgnoresJSONValidity` | Java | Seen in tests. `VectorService` refreshes its schema on a mismatch |
| `PadsEditsWithNulls`, `UnmarkedPages`, `TruncatesScores` | Node | `_insert`, `queryIterator`, `formatNumberPrecision` |
| `IntegerTimestamps` | Go 2.6.2 | `column/columns.go` |
| `UnstampedRows` | Go 2.6.2 | `rowBasedDataOption` in `write_options.go` |
| `IgnoresValidity`, `IgnoresJSONValidity` | pymilvus 2.4, Go 2.4 | Seen in tests |
| `LacksTextTypes` | pymilvus up to 2.6.2, Go 2.4 | Seen in tests, for Timestamptz |
| `RejectsTimestampFields` | pymilvus up to 2.6.2 | `DataType` in `types.py` |
| `RejectsGeometryFields` | pymilvus 2.4 | Seen in tests |
| `IgnoresArrayValidityInHits` | pymilvus 2.5 to 2.6.2 | `HybridHits` in `search_result.py` |
| `ReadsJSONAsText` | Go 2.4 | `GetAsString` in `columns_json.go` |
| `IgnoresVectorValidity` | pymilvus up to 2.6.2, Go 2.4 and 2.6.2 | Seen in tests |
| `DropsHybridLevel` | Go 2.4 | Seen in tests |
| `CopiesLimitToSearches`, `WritesFieldsOverScore` | Node | Seen in tests |

## Options

These were weighed by reading, and only the last was built.

- **The cautious reading for every client.** It would refuse pymilvus's honest edits with nulls, and no one encoding of a timestamp suits all.
- **A table of connections in each gateway.** It is lost at a restart, and other gateways lack it.
- **The release in the identifier that Connect returns.** Clients repeat it to every gateway. It uses bits that older gateways ignore, so a rolling upgrade needs no step.

Handlers ask `sdkretry.Has` about a behaviour, and [one table](../../internal/api/milvus/sdkretry/quirks.go) says who has it.
A client that connected before the upgrade has no release in its identifier until it connects again.

## Filters that an SDK writes: every case, at cluster version 38

The stock SDKs turn `ids`, and an iterator's last key, into the text of a filter without escaping them. **If a key may have a quote or a backslash, give it in a template:**

    client.delete("listings", filter="id in {ids}", filter_params={"ids": ids})

| The call | What happens |
|---|---|
| A delete or a get of a live id with a backslash | It is refused if the filter would miss that row. To find out, the gateway reads the collection, so the call needs the query nodes |
| A delete or a get of a live id such as `a','b`, or of `a` and `b` while that is live | It is refused. If the gateway cannot find out within 0.5 s, the filter is taken as written |
| An id with quotes or backslashes that is not live | **It can name other rows** ([bug 570](../bugs/bug-570-absent-id-that-looks-like-a-filter.md)). Use a template |
| An iterator's page that ends with a key such as `b" and id > "y` | That page is refused. If it cannot be told from a plain query, the next one is, while the key is live |
| An iterator's page that ends with a key that has a backslash | The next page is refused. If the SDK does not mark its pages, as pymilvus 2.4.15 does not while it skips an `offset`, that holds only while the key is live. Page with a limit and `id > {last}` |
| A page of the older search iterator whose last score is that of such a key | That page or the next is refused. Use `MilvusClient.search_iterator`, or Java's `searchIteratorV2` |
| `Collection.query_iterator` with no filter, while the empty key or 2^63 - 1 is live | It is refused, since the SDK makes up a filter that leaves that row out. Pass `expr=""` |
| `ids`, in an SDK that caches the schema, after another process has created the collection anew with another name for its key | It is refused if one of the ids is live and the catalog knows the old name. **Otherwise it filters by a field of that name** ([bug 236](../bugs/bug-236-former-key-that-is-now-a-field.md)). Restart the process, or use a template |
| A Node template's list that begins with an integer | **The SDK drops the other elements' fractions** ([bug 225](../bugs/bug-225-node-template-truncates-fractions.md)). Beside a Float or Double field, such a list is refused. Write the list into the filter with `JSON.stringify` |

The checks apply to every gRPC caller, so a filter of the same form that was written by hand is treated the same. None of these refusals applies to one in parentheses.

## The Node SDK's iterators and errors, at cluster version 38

**The Node SDK's iterators have faults that no server can mend.** `queryIterator` stops after the number of rows that it counted at the start, so rows
inserted meanwhile would make it skip others. Its last page then throws, provided that [one gateway has followed it throughout](../bugs/bug-571-node-iterator-that-no-gateway-follows.md). Its first page throws if it would leave out a row whose key is the empty string or one of the two lowest
64-bit integers. Like the others, it [does not escape string keys](../../docs/compatibility.md#filters-that-an-sdk-writes). If a page of `searchIterator` fails, the SDK only logs an error and ends.

The Node SDK returns a failed `Status` instead of throwing, so **takedown code must check it**.
Its query iterator would take a failed page for the end, so a query that may be such a page fails with a gRPC status, which the SDK throws. That is a query
whose filter is `KEY > VALUE` or `KEY > VALUE && (...)` and that has a limit, and any query that is refused unread, for its token or for want of memory.

`AsyncMilvusClient` 3.0.2 ignores the code of a failed delete. It is made to raise a `ValueError` that quotes the reason.
