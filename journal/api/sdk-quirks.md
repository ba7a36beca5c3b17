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

## Options

These were weighed by reading, and only the last was built.

- **The cautious reading for every client.** It would refuse pymilvus's honest edits with nulls, and no one encoding of a timestamp suits all.
- **A table of connections in each gateway.** It is lost at a restart, and other gateways lack it.
- **The release in the identifier that Connect returns.** Clients repeat it to every gateway. It uses bits that older gateways ignore, so a rolling upgrade needs no step.

Handlers ask `sdkretry.Has` about a behaviour, and [one table](../../internal/api/milvus/sdkretry/quirks.go) says who has it.
A client that connected before the upgrade has no release in its identifier until it connects again.
