# An independent review of text and hybrid search

It read the code of [text and further vectors](../search/text-and-hybrid.md), and then compared real clusters with brute force. No takedown showed again, and no write was lost.

## What broke

| Bug | How it was found |
|---|---|
| [343](../bugs/bug-343-hybrid-search-called-too-large.md): a small hybrid search was refused as too large | The fuzzer, on fresh seeds |
| [344](../bugs/bug-344-combining-marks-split-words.md): a combining mark split its word | Reading |
| [345](../bugs/bug-345-index-name-ambiguous.md): an index's own name was ambiguous | Milvus's tests |

## What held

- **Answers.** Two collections of 12,000 rows, one with no placing vector, were searched through a stateless gateway by BM25, sparse, binary and nullable dense fields.
  Each field was tried with offsets, filters, text matches, keys, a partition, a range, groups and an iterator. All but the dense ranges were repeated after a delete by a word,
  edits, bans, added fields, a dropped partition, a restore, and an export and import. One collection was checked again after a restart.
- **Iterators** by BM25 and by a sparse vector repeated and skipped nothing, and kept their scores, with deletes, inserts and a flush between their pages.
- **Recall.** On 125,000 clustered rows of 48 dimensions, a further vector had at least 0.999 under COSINE and IP, for 60 queries at each limit of 1, 10 and 100.
- **Cached statistics** never hid a new row or showed a deleted one. Just after a truncate of those rows, one score was 30 times the exact one; it was right 15 s later. The guide now says that deleted rows count towards its 100,000.
- **Odd input.** We expected a stemmer to panic, which would stop every node that loads the row. None did, on 150,000 words each, made from its own suffixes.
  Texts and sparse vectors at their limits were found. A phrase made to be slow was refused as too costly, and as a delete's filter it took the right 30 rows.
- **Expiry and erasure.** `TestADeletedRowLeavesEveryFileInTime` now also deletes a row by a word, bans one by a phrase and lets one expire. It looks in every file for their texts, stems and vectors. Postings are only in memory.

## Milvus's tests

We ran 648 cases: every eighth L0 and L1 case outside the largest file, and the 31 that name Timestamptz. There were 17 wrong results and 25 calls that Milvus would refuse.
Two of those led to bug 345. The rest are deliberate, and [the manual](../../docs/compatibility.md) lists them; three needed adding or spelling out.
Most of the wrong results come from partial updates that skip a missing key, from repeated keys, from `!=` on a missing path, or from collections that are loaded at once. One case timed out while its own Python formatted a log line.

An earlier run had two mismatches of Timestamptz, and its record was not kept. One is `test_milvus_client_timestamptz_query`: the last quarter hour of 9999 is in the year 10000 in Shanghai,
and we return that instant in UTC. **The other did not recur**, in those 31 cases or in two more runs of four that draw random times.

## Not tried

Faults under load, which the promise check's hybrid profiles cover; a change of model; decay rankers beyond reading and their own tests; and more than 125,000 rows.
