# Text and further vectors are attributes, with postings inside each region

Partly superseded: [text nodes](text-nodes.md) now bound the nodes that a search visits, and keyword searches have since been [made cheaper](keyword-cost.md).

## The problem

Buyers type brands and model numbers, and a listing has both a photograph and a title. A row had one vector, and no read could rank by anything else.
Whatever was added had to find a new row at once and hide a deleted one at once, and cost a collection that uses none of it nothing.

## Where a further field lives

| Option | For | Against |
|---|---|---|
| A secondary index with regions of its own, under the same view | A dense search of it visits a few nodes | Seals, compaction, placement, checkpoints, erasure and the key directory each need a second kind of region |
| **An attribute of the row** | Everything that stores, edits, copies or erases a row already covers it. So do the mask and the merge | Rows are placed by another vector, so a search asks every region. The field is in the query nodes' memory |

We chose the attribute. The read gained one source, `ByField`, and one package, `fieldsearch`, answers it for a region and for a mirror alike.
A collection with no dense vector gets a hidden one, made from the key's hash. That was a few lines, where a second kind of region would have touched every role.

Milvus stores a BM25 function's output as a sparse vector of 32-bit hashes. We store nothing, and analyse the text when it is indexed.
So an edit, an import or a restore cannot leave the terms out of step with the text, and one index serves BM25 and `TEXT_MATCH`.
The price is that each copy analyses each row whenever its region is loaded, which about doubles the processor time of loading titles.

## Postings in regions, or partitions by key

`textbench -rows 2000000 layouts` divides synthetic titles in one process, and searches for one to three words of a random title. Brands and kinds go with the photograph.
The machine was busy, so each of three timings is shown. The last column is the share of parts whose per-term maxima add up to the true tenth score, ties included.
No router by term summaries could ask fewer.

| Parts | Divided by | Bytes a row | µs a query | A perfect router asks |
|---|---|---|---|---|
| 4 | photograph | 75 | 231, 242, 345 | 96% |
| 4 | key | 76 | 365, 455, 431 | 98% |
| 40, the size of real regions | photograph | 78 | 484, 470, 372 | 67% |
| 40 | key | 81 | 453, 636, 454 | 73% |
| 400 | photograph | 100 | 1,704, 1,646, 1,521 | 25% |
| 400 | key | 112 | 1,033, 879, 738 | 37% |

At this size, regions cost what a few partitions by key do. That understates the partitions, since a run holds at most 65,536 rows either way.
We had hoped that summaries of each region's terms would let a gateway skip most regions. They would not: short titles tie, and the ties are everywhere.

**So a text search, and a search of a further vector, still asks every region**, through a cover of at least half the query nodes. That is right for tens of nodes and wrong for a thousand.
What would fix it is a tier of 16 to 32 nodes that each load only the keys and attributes of a share of the regions, from the same views and deltas.
`fieldsearch.Part` is all that such a node would implement, and the reader would send `ByField` requests to other parts. It was not built.

## The index

Postings are immutable runs, merged as in an LSM tree, over row numbers that only grow. A view's bitmap says which rows count, so a delete changes no postings.
Rows that the postings do not yet cover are read one by one, so no answer depends on them. We used no bitmap library: a run's rows are 16-bit numbers, as in Roaring's array containers, with a payload beside each.
Positions are not kept. A phrase is narrowed by its terms, and then checked against the text.

The search is MaxScore with block maxima. A block keeps the highest frequency and the lowest length per frequency, which bound BM25 under any statistics.
`BenchmarkKeywords`, a million titles, three alternated runs on busy cores:

| Step | µs a query |
|---|---|
| Scoring every row that has a term | 5,206, 6,331, 5,130 |
| Pruning | 940, 925, 1,007 |
| And buckets, in place of an interpolation search for the term | 1,118, 734, 877 |
| And the text's length inside each posting | 799, 695, 838 |
| And reading only the key of a row that ties | 672, 755, 771 |

We expected the time to go on postings. It goes on cache misses: finding each term in each run, and reading the keys of ties.

A dense search under `TEXT_MATCH` at first only hid the rows that do not match. For a rare word it then reranked every cell, at about 34 ms of the query nodes' time for a million rows.
Keeping each row's place among the codes, and picking the matches, made that about 3 ms at a recall of 0.98. Those are single runs, at 20 and 200 queries a second, so the first carries about 12 ms more of idle cost.

A further dense vector is searched by a pass over one-bit codes, and the best rows are scored exactly. At 500,000 rows and 200 queries a second, the query nodes took 1.8 ms a query,
beside 1.5 ms for the placing vector, and 50 samples missed no row. Probing only some cells would be cheaper, but would need a stopping rule of its own.

## BM25's statistics

| Option | Why not |
|---|---|
| Each node's own | Regions follow the photograph, so a word's frequency differs widely from node to node |
| In the view | The vocabulary would travel with every view |
| **A round that counts the query's terms** | It is a second round trip, and an exact count needs the whole mask |

Below 100,000 rows every search counts exactly, since one row can move a weight there. Above that, counts are made without the mask and reused for 10 s.
At five million rows under churn, the scores of 30 samples were within 0.03% of exact ones. Exact counts leave out the deletes after the snapshot, or an iterator's scores would move between pages.
`test/sdk/hybrid_test.py` compares scores with tantivy's on sentences from Python's manual, to one part in 10,000, before and after seals, edits and deletes.

## Fusion

A hybrid search is one query with a request for each branch, so the branches share a view and a snapshot, and stateless gateways needed no new message.
Each branch is masked as it finishes. A delete that is acknowledged during the call may therefore be missing from one branch and not another, and that row then has only part of its score.

## Five million listings

`textbench` loaded five million synthetic listings of 128 dimensions, in 93 regions on two query nodes. All eight processes and the load generator shared four cores, and the logs were in memory.
Each run is 10 s of open-loop searches under the contract's churn, so none is a steady state. The p99 is over all three levels together. A hybrid search fuses 20 rows of each branch.

| Search | Queries a second | p99, ms | CPU µs a query, all roles | Query nodes alone |
|---|---|---|---|---|
| Dense | 1,500 | 28, 17, 11 | 1,429, 1,353, 1,275 | 569, 483, 430 |
| Hybrid, alternated with those | 500 | **120**, 43, 26 | 4,778, 4,736, 4,328 | 2,778, 2,648, 2,456 |
| Dense | 2,100 | 33 | 936 | 363 |
| Hybrid | 700 | 75 | 3,829 | 2,317 |
| Keywords alone | 500 | 14 | 3,942 | 2,094 |

The aim was to stay within 80 ms at a third of the dense rate. Three runs of four did, but the dense search had room to spare, and a hybrid one costs three to four times as much. So the aim is not shown to be met.
Before terms were prefetched, the hybrid runs at 500 and 700 had a p99 of 228 and 127 ms, and keywords took 2,698 µs of the query nodes.
Against exact searches, 30 samples taken just after the churn had a recall of 0.99 for hybrid searches, and 1.00 for keywords.

tantivy, with the same titles in one segment and the same kind of queries, took 1,789, 1,208 and 1,394 µs on one busy core, through its Python binding.
Our 2,094 also pays for messages, the round that counts terms, and applying the churn.

## A collection that uses none of this

The standard churn at 1,350 queries a second on four cores, in five alternated pairs, for 6165121e and 98819280. CPU µs a query, all roles:

| Before | 1,744 | 1,717 | 1,834 | 1,821 | 1,833 |
|---|---|---|---|---|---|
| After | 1,701 | 1,782 | 1,807 | 1,717 | 1,783 |

## What clients showed

- langchain-milvus 0.4.0 adds to its own list of vector fields with every BM25 search, and so sends more default weights than searches. Milvus refuses that. We accept surplus weights if all are 1.
- Every eighth of Milvus 2.6.22's 7,491 L0 and L1 cases was run. Of those 937, 732 passed or differed only in wording, and 417 of 622 without its largest file.
  One write timed out on starved cores. Most refusals that concern text need a tokenizer for Chinese, which we left out for the size of its dictionary.
- The fuzzer catches statistics that ignore the mask in 2 s.

## Rare cases

These details were moved here from [the guide](../../docs/guide/hybrid-search.md), where they buried its recipe. They describe cluster version 38.

- A combining mark stays in its word, and an accented letter gives the same term whether it is written as one character or two.
- `asciifolding` takes accents off Latin letters, and gives the ASCII form of `ß`, `ł`, small capitals, curly quotes, dashes, brackets and circled numbers. It keeps other scripts.
- A stemmer takes `ё` for `е`, `ue` for `ü`, and either spelling of Romanian's `ș`. Otherwise its algorithm is older than Snowball 2, so English gives `organic` and `organ` one stem, and Dutch has Porter's.
- The statistics cover every row of the collection that has a term, whatever the search's filter or partitions. An expired row counts until it is purged.
- With `exact`, in an iterator, and below 100,000 rows (counting deleted ones that await compaction), they are exactly those of the search's snapshot. Otherwise they may be 10 s old, and may count rows that were changed just before that.

- `norm_score` first brings each score to between 0 and 1. Only `WeightedRanker` has it on by default. A distance d always becomes 1 − 2 atan(d) / π.
- A negative score, which COSINE and IP can give, is multiplied by 2 less the factor, so that it falls too. Far from `origin` many scores round to 0, but the rows keep their true order.
- Where the factor is exactly 0, the better match comes first.
- A ranker only reorders what was found, so in a plain search it sees `limit` + `offset` rows. Boost and model rankers, and several rankers at once, are refused.

A query's text has at most 65,535 bytes and 4,096 different terms, and a phrase 256 terms. A sparse vector has at most 65,536 elements,
and a binary one 32,768 bits. A hybrid search has at most 1,024 searches. Each reads the output fields of its rows, and together they may ask for 5 GiB and find 512 MiB.
`run_analyzer` takes 1 MiB of texts, and a `regex` filter's pattern has at most 128 bytes.
