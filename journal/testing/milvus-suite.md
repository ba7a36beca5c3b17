# Milvus's own tests, run whole

## The problem

Our tests say what we think Milvus's users do. Milvus's tests say what they can do. Before the catalogue's features, 1,102 of those cases passed or differed only in an error's wording. Since then only samples had been run.

## The method

We ran the end-to-end tests of Milvus 2.6.22 at levels L0 and L1, unedited, with pymilvus 2.6.17, against 26a98db5. The tests that need other hosts, MinIO, Kubernetes or an embedding service were left out.
Each of the three suites had a cluster of eight processes. Each case ran once, but for the timeouts below. None of their code is in this repository.

| Suite | Cases | Passed | Wording | Unsupported | Accepted, where Milvus refuses | Refused, where it accepts | Another result | Need a secured cluster | Skipped or expected to fail |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| `MilvusClient` | 3,311 | 1,933 | 344 | 117 | 112 | 16 | 91 | 0 | 698 |
| ORM | 3,603 | 3,183 | 98 | 69 | 127 | 20 | 51 | 0 | 55 |
| REST | 577 | 468 | 20 | 36 | 0 | 2 | 30 | 7 | 14 |
| All | 7,491 | **5,584** | **462** | 222 | 239 | 38 | 172 | 7 | 767 |

No node exited, panicked or logged an error.

We expected the suite mostly to wait, and ran 50 workers on three to seven cores. It is bound by its own Python, which makes up the rows, and took 37 minutes.
So 36 cases passed their limit of 400 s, most of them while a shared set-up was loading rows. They were run again with three workers or one, and the table has those results.

## The 411 cases that were accepted, or gave another result

Each is a deliberate difference in [the compatibility guide](../../docs/compatibility.md) or a page that it links. "Added" marks those that this run put there.

| Difference | Accepted | Result | Why it stays |
|---|--:|--:|---|
| Values of index and tuning parameters, hints and JSON paths are not checked (added) | 127 | | They change no answer, and the release accepted them |
| A partial update never inserts | 10 | 53 | Promise 16. See below |
| A collection is loaded at once, and needs no index | 16 | 20 | Every vector is always indexed |
| Fields with the names of operators; one dimension, and an Int8's default (added); a default for JSON | 26 | 1 | None is ambiguous |
| A key has one row (added) | | 26 | A takedown must have one row to take |
| Indexes' names, and several indexes on a path | 13 | 12 | The release named a JSON field's first index after the field |
| Filters, groupings and rankers that Milvus lacks (partly added) | 19 | | They are answered |
| Any type of index serves any field of its kind | 18 | | The type changes nothing |
| A missing JSON path is unequal to everything | | 16 | The release's filters would change their meaning, deletes included |
| Segments are regions, and plans list no merges | | 10 | Those describe Milvus's storage |
| `row_count` counts live rows | | 8 | It is exact |
| Nothing need be released first | 4 | 1 | A catalogue stays live |
| An upsert keeps an auto ID | | 4 | Otherwise an edit would escape a takedown by key |
| An iterator leaves out rows deleted since it began | | 4 | Takedowns |
| A longer TTL revives nothing (added) | | 4 | Expiry is a takedown |
| `GetMetrics` is refused (added) | | 4 | The tests read its reply and not its status |
| An upsert may name a key twice | 3 | | The last write wins |
| An edit works while released | 3 | | As other writes do |
| `partitionkey.isolation` restricts nothing | | 2 | Every filter is answered in full |
| What `describe` returns for defaults and unset properties | | 2 | Plain values |
| An error's wording, which the test checks by itself | | 2 | One wrongly blamed a drop for a switched alias, and is fixed |
| An `offset` applies with no `limit` (added) | | 2 | Nothing that changes an answer is ignored |
| A time in the year 10000 comes back in UTC | | 1 | RFC 3339. A replay of that case's other queries gave the rows expected |

**A difference early in a test hides all that follows it.** Most of the partial updates' cases load their rows with one, and so checked nothing. We ran 64 of them against a trial build that inserts, and 45 passed or differed in wording, among them every array operation.
The other 19 revive a deleted row, expect an error for a missing one, or meet another line of the table. We did not do the same for the other groups.

A sample of every eighth case had shown an unexplained mismatch of time zones. That case reads the rows that the one before it writes, and it passes in the whole run.

## The 38 that were refused

| Cause | Cases | Outcome |
|---|--:|---|
| The test prints NumPy 2's `np.int64(0)` into a filter | 18 | A fault of the test in this environment |
| Over 4,096 dimensions | 13 | A stated limit |
| Multipolygons whose parts overlap | 3 | Deliberate |
| A second index on a vector field; `== null`; a wait for two segments | 3 | Deliberate |
| A REST count with a `limit` of 0 | 1 | **Fixed**, and the case now passes |

The largest unsupported groups are tokenizers that need a dictionary, index types that Milvus refuses too, rankers that call a model, and arrays of structs.
