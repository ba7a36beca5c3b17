# What the catalogue's features cost

Three targets had been measured only with a lone client, in a microbenchmark, or on a prototype. These runs had four cores to themselves, on a busy machine whose noise reached them.

## A grouped search should cost at most twice a plain one. It is met only when one round is enough

Twelve callers searched 1M marketplace rows of 128 dimensions, with no writes, and asked for two fields. Each figure is the processor time of a gateway and three query nodes for one search, over 1.2 s. The kinds took turns.

| Groups × rows | µs | A plain search of as many rows | Ratio of the means | Recall, against 60 exact searches |
|---|---|---|--:|--:|
| By seller, 10 × 1 | 753, 821, 883 | 502, 744, 686 | 1.3 | 0.993 |
| By seller, 10 × 3 | 1,061, 944, 1,099 | 746, 790, 818 | 1.3 | 0.993 |
| By seller, 10 × 3, strict | 4,154, 3,805, 3,774 | 746, 790, 818 | **5.0** | 0.995 |
| By product, near one, 10 × 1 | 2,489, 2,315, 2,008 | 656, 626, 566 | **3.7** | 0.988 |
| By category, 10 × 1 | 2,544, 2,478, 2,268 | 502, 744, 686 | **3.8** | 0.983 |

We guessed that fewer, larger rounds would be cheaper under load. They are dearer, or no different, so nothing was changed.

| Rows asked for each that is needed | Strict, µs | By product, µs |
|---|---|---|
| **In use:** a strict round starts at 2, and both kinds double | 5,080, 4,682, 3,646 | 2,502, 2,424, 1,981 |
| Strict starts at 1 and quadruples; the search for groups triples | 5,027, 3,754, 4,084 | 2,289, 2,359, 2,777 |
| Both quadruple | 5,330, 4,058, 3,574 | 3,720, 2,835, 2,185 |
| Strict starts at 6; the search for groups grows eightfold | 7,186, 5,586, 4,315 | 3,873, 3,433, 2,333 |
| 12, and sixteenfold | 8,205, 6,455, 6,121 | 5,079, 4,820, 4,190 |

We also guessed that such short runs caught the calibrator before it had settled. After 18 s a strict search still took 4,083 µs, where a plain one took 1,055 on those cores.

A strict search makes 9.6 calls to the three nodes. Filling its groups is 70% of its time in the gateway's rounds, and about 80% on the nodes. Much of that is in the question: a rare seller's third-best row is far from the query, so a node scans all that seller's rows.
One search for three rows of one rare seller took 678 to 913 µs, as much as the plain search. With the first round that is already 2.3 times, so no design with a second filtered search can meet the target.
It needs one pass in which the index keeps a bound for each group. That changes the shortlist, the merge and the stopping rule together, and was not built.

## Pages by offset should repeat a row for at most 2 shoppers in 100. It is met

On the same rows, 600 shoppers of each kind read five pages of 20.

| The query | Shoppers who saw a row twice |
|---|--:|
| Like a listing | 3 |
| Like no listing | 6 |
| A near-copy of a product | 0 |

There were no writes. A new row that ranks above a page still moves a row onto the next, which is what `page_retain_order` is for.

## A collection that uses none of this should cost no more. No difference shows, within about 10%

The features landed among speed work, so no two commits of main isolate them. We built 91741766, and the same with these picked onto it:
592dbff0, 6c4359a4, 6f1fe67d, f904f93a, 3858d2a5, 3b97cae4, 7d24d4f5, 855c786c, 82c6511c, 1b4eb353, 4a776953, 27c3e7b5, 1f39d601, 588a8df1, 348bd8f2, b5e95e1d, b0efe4e4, a3b2f1aa, e3ae80d3 and 2fe64790.
Those are the types, pages, edits, partitions, expiry and names, with what they need to compile. The storage of narrow vectors and later fixes are not among them.

Each run is 15 s of the standard churn, at 1,000 queries a second, on a copy of the same 1M rows. The figures are µs of all the nodes' processor time for each query.

| Pair | Without | With | Change |
|---|--:|--:|--:|
| 1 | 2,033 | 2,455 | +21% |
| 2 | 2,347 | 2,308 | -2% |
| 3 | 2,418 | 2,363 | -2% |
| 4, in the other order | 2,240 | 2,212 | -1% |
| 5, likewise | 2,505 | 2,529 | +1% |

The median change is -1%. The mean is +3%, with a standard error of 4%. In the first pair only the second run compacted a region, and even the meta nodes took 18% longer.
