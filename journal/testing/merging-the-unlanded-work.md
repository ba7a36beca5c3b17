# Merging the unlanded work

This branch has e5c8c0f2's text and hybrid search, batched searches, bulk import and audit log on top of the cures of cluster version 36. Its own formats need version 37.
**It is not ready for main: CI has never run on it.** [Bringing it back](../cluster/bringing-back-e5c8c0f2.md) has the design choices, and what stayed in history.

## How the merge went

c39cd7fc was reverted once, while the cures were still being written, and their branch was then merged in again and again. The audit log and text search were mended on two side branches, which merged without a conflict.
Conflicts were few and small. The faults lay where git saw none: one side had added a rule, and the other a path.

| What failed | How we knew | Now |
|---|---|---|
| A leftover of the other design for a change of model panicked in copies | Bug 816's case | Removed |
| An export gave up when its audit record met a brief outage of the store | Bug 539's case | The command waits |
| Cases that slow `blob/write` delayed the audit record, so their scenarios did not play out | Those cases | They slow `blob/write/catalog` |
| A switch skipped its scan for a bulk import, whose keys are in no log | Reading | [Bug 1164](../bugs/bug-1164-switch-to-a-bulk-import-undoes-a-takedown.md) |
| Our first repair of bulk import applied only the deletes since its first job, and did not note its files' age | Reading; four new cases fail on that build | Bugs 1146 and 1147: [it follows the rule for imports](../handoff/bulk-import-and-takedowns.md) |
| The comparison by stamps counts a field that only one side has as a difference. That would have included a vector, before the merge's own exemption was reached | Resolving that conflict | Vectors are left out of the list of compared fields |
| Bulk imported rows would all have shared their collection's first stamp | Reading | They get new ones, a batch at a time |
| We first counted them as listed by their job, which would have repeated [bug 1262](../bugs/bug-1262-old-export-overrules-returned-deletes.md) | Reading that bug | They count as listed before any forced recovery, so a returning replica's takedown removes them. **This line was changed after the last test run** |

We twice took a refused switch in a new case for a fault of the merge. The case was wrong: a partial update that cannot make a whole row is an ordinary edit, and inherits nothing.

## What is done

- **Formats.** Message kind 172, entry tags 6 and 7, and guard bits 11 and 30. The catalog refuses further vectors, analyzers, imports and the audit log's retention below version 37. Versions 33 to 35 have records of their messages.
- **Main's rules on the new paths.** Batched, text and hybrid reads honour expiry, dropped partitions, bans, moving names, and the limits on replies and on stateless reads. A copy neither inherits nor is compared by a vector.
- **Bulk import** honours bans, lost bans, earlier takedowns, earlier holders of its name, and the age of its files.
- **The audit log** takes many keys, says "erased" only once no collection has the row, keeps any reason, and is in backups (bugs 1160 to 1163).
- **Text and credentials.** Bugs 1140 to 1145, and the slow-query log's stages (1180). Bug 347 is closed.
- The changelog, the README and the known issues describe this branch.

These were done by reading, and have no test: the gates on a force's cause and on index nodes' serving of views; a batched call's discarding of further input; a bulk import's expiry time and its refusal by epoch; range iterators over a further vector.

## What has been run

All of it ran on a shared machine, at load averages of up to 150. Nothing was timed.

| On | What | Result |
|---|---|---|
| The last commit | `go vet ./...` | Passed |
| The merge with bug 877's fix, 85cb0110. Later merges changed the planner's seals (bug 1120), the checker's aliases, the Go client's nonce, and documents | The 25 new cases of bulk import's takedowns and of stamps with vectors | Passed 8 of 8 times |
| | 99 more cases: those of every kind of read, the audit log, text, further vectors, bulk import, `test_imports.py`, `test_restarted_imports.py`, the upgrade to 37, and bugs 417 and 877 | Passed once |
| | `staticcheck` on `internal`, `cmd` and `client`; the scripts' lint | Passed |
| The next merge, dd08e40d, with its golden file updated | The model of takedowns, four seeds; the Node SDK's tests, hybrid search among them | Passed |
| | Short tests of `gateway`, `indexer`, `coordinator`, `catalog`, `lastwrite`, `audit`, `parquetio`, `schema`, `admin`, `backup`, the command, `mutants` and `houserules` | Passed |
| The merge with the stamps, f05f2ed0, or just after | `test_vouched_copies.py`, and the cases of bugs 1020 and 1100 to 1102; short tests of `milvus`, `takedown` and `dataset` | Passed once |
| | Bulk import's tests in `test/operations`, and the stored clusters, backups and exports of earlier releases | Passed, after one was changed (below) |
| The audit log's branch | Its 40 new cases | Eight passed 20 of 20, and the rest at least five times |
| Earlier commits | Hybrid search through pymilvus, REST, LangChain and LlamaIndex; main's cases of the bugs named above | Passed |

## On main

The first run of CI's stages on the merged tree failed two tests of its own, which had not followed the rules for imports and for keys that never existed. The fuzzer then found [bug 1280](../bugs/bug-1280-takedown-reaches-one-branch.md).
The outside check's profiles `imports`, `hybrid`, `audit` and `owners` each held in one run of 45 s. The first now tells a job when its data was read.

An independent reader went through the changed tests of the simulator, admission, the console, the soak, the model, erasure, upgrades and the regression cases, and found them as strict.
347's test now judges promptness as soon as the leads are spread, so it no longer watches the rest of those 15 s. The changes to the tests of the record of deletes, the fuzzer and the promise check were not read.

## What remains

1. Run each new cluster test 20 times.
2. Have an independent test try each feature against bans, expiry, aliases and restores. Only bulk import's takedowns have had a review.
3. Upgrade from ca3a802a under heavy load. The test's load is light.
4. Measure against ca3a802a with a TTL.
5. Settle bug 339, which is listed as open although its fuller fix is in.
6. Fold `performance/earlier-results.md` into `earlier-builds.md`, if they overlap.

These limits remain too:

- **Bulk import.** Each dedupe task reads the whole record of takedowns. pymilvus's `bulk_import` was not run with `as_of`; the tests send the same REST body.
- **The audit log.** [Bug 1163](../bugs/bug-1163-takedown-of-a-key-that-never-existed.md) has a remainder. Actions on the whole cluster and rejected credentials are not in backups, and `tidewater import` is not an action.
  No case has `force-recover`'s own deletes, or a reason through Java or the stock Go SDKs.
- **Text.** The stemmers are old, and there is none for Greek: the module proxy refused the current Snowball. Only LangChain was run after bug 1140's fix.
  A REST reply with 1,000 sparse vectors costs the gateway about six times what gRPC's does.
- **Slow queries.** A forwarded read has one stage, and is called exact only if it asked to be.

## Old tests that changed

| Test | Change |
|---|---|
| **Fault test** `TestABusyClusterRecoversFromEachFaultOfALeader` (347) | No longer an expected failure. It waits up to 15 s for spread leads, where it slept 15 s, and sets `busyBytes` to the simulated scale |
| **Fault test** `TestAnAcknowledgedDeleteKeepsItsRecordWhenEveryNodeIsKilled`, and two more in its file | They insert the keys that they delete, since a key that never existed has no takedown. A partition's drop also checks caller and reason |
| The cases of bugs 644, 742, 816 and 912; `TestACatalogWriteThatFailsHasAnUnknownOutcome` | The failpoint is `blob/write/catalog`. The last also checks the refusal when the audit record fails |
| `TestABulkImportAppliesWholeOrNotAtAll` | Its import under a dropped collection's name must leave out the key that was taken down there |
| `TestS3SignsWithARolesKeysAndRenewsThem` | It asserted bug 1145. Overdue keys are now kept until S3 refuses them |
| The simulator's search for rare events | It goes on for any unseen event, and not just one |
| `growing/shared_test.go` | Deleted. `backlog_test.go` and `history_test.go` cover the index that replaced its subject |
| `TestAScanThatChoseItsKeysStartsAgainAfterATrim` (357) | Now the end of `TestAScanOfManyNodesChoosesItsKeysBeforeItReadsVectors` |
| `admission/finishes_test.go` | The ration is 2.4 rows a read, rounded up |
| The console's tests of bugs 700 and 1201 | They read `rows`, which replaces `search` |
| `pymilvus_test.py` | A hybrid search is refused for a wrong field, since the call now exists |
| `test_audit.py` | Its two tests of sources are cases of `test_a_delete_is_on_record`, which also checks ID and reason |
| `test/mutants` | Three patterns follow moved code, and two are new |
| The soak; `test/promises` | The first also sets the audit log's retention. In the second, `connect.py` replaces `tls.py` |
| `erasure_test.go`, the tests of `storage/audit`, `TestStemmersTakeAnyWord`, `TestAnActionIsDatedBeforeItWaitsForTheStore` | They follow new signatures. The last gained the stub gateway that it lacked |

## Merging main again

- A change to `milvus/search.go` must reach `prepareSearch`, `preparePage` or `searchReply`, and one to `readLive` must reach `batchedSearch.hideRows`. `console/search.go` is now `rows.go`.
- A change to the choice of an import's earlier holders, in `admin/import_holders.go`, belongs in `catalog/earlier_holders.go`. `convertKey` is now `Key.Convert`.
- A new rule for inserted rows, or a new hidden field, must reach `completeRows` in the indexer.
- Guard bit 11 is the twelfth entry of `GuardFlags.all()`, so a flag that is appended there would take bit 12, which is `AsOf`.
- An import's task carries a whole definition, so a new field of the catalog also changes `wire.golden`. Run the golden files' tests with `-update`.
- A case that slows `blob/write` during a change of the catalog now slows the audit record first. Use `blob/write/catalog`.
