# Text nodes are a cache in front of the regions' own postings

## The problem

[Postings live inside regions](text-and-hybrid.md), and regions are placed by the photograph. So a search of text or of a further vector called at least half of the query nodes.
Each call costs a message at both ends, each node fills a top k of its own before it can prune, and the slowest of them sets the latency.

## The options

| Option | For | Against |
|---|---|---|
| Route by summaries of each region's terms | No new copy | Measured earlier: even a perfect router asks a quarter of 400 regions, and so nearly every node |
| Partitions by key, with files of their own | Their postings are not rebuilt when a region is compacted | A second kind of region in seals, compaction, checkpoints, erasure and backups. Dividing by key searched no faster than dividing by photograph |
| The planner gives every region a further owner among 16 query nodes | No new role | Those nodes hold every vector twice over, on disk too, and their dense searches queue behind text |
| Every query node holds a sixteenth of the text | No hot nodes | Each node then analyses a sixteenth of all writes and compactions, however many nodes there are |
| **Text nodes: the fields of a fixed share of the regions, on nodes of their own** | No new file, and no change to the planner or the view | The operator must start and size them. Each reads the vectors of its regions only to throw them away |

A text node is the query role's code with another rule of ownership: a region belongs to partition (its ID mod n). The loaded region has its columns, versions and field indexes, and no codes or files.
So freshness, takedowns, edits and erasure needed nothing new. A node answers from exactly the view named, and the read replica masks what it finds.

We first meant the live text nodes to share the regions by rendezvous hashing. But the first to start would then load the whole collection, and each that ran out of memory would pass its share on to the rest.
A partition in a flag has neither fault, and two nodes with the same flag are replicas.

## How a gateway uses them

The gateway long-polls each text node for the regions that it serves at each view, and adds the node to those regions' owners. It never learns the rule of ownership.
The fan-out was not changed at all. Its greedy cover already prefers the node with the most regions, and its hedges already turn to other owners. In a small cluster a text node is simply one more replica.

The coordinator does not prepare views on text nodes, so that a slow one can never delay a seal. They therefore lag each view by the time that it takes to apply a delta and load any compacted region.
A search of text takes whichever view of the last 2 s has the fewest regions without a text node. Any view that a gateway holds gives the same answer, since the mirrors cover everything above its frontier.

## The measurements

Five million listings lay on 32 query nodes, with two text nodes, all on six cores. Keyword searches came at 500 a second, under churn. A search has a second round if it must count a term.

| Three runs | Calls a search | p99 of the worst level, ms | CPU µs a search on text nodes | On query nodes, with their upkeep |
|---|---|---|---|---|
| With the text nodes, for 22 s | 3.8, 3.8, 4.0 | 15, 15, 19 | 1,351, 1,293, 1,343 | 492, 468, 485 |
| Once they were stopped, for 7 s | 36, 36, 35 | Not measured | | Not measured |

The benchmark ended early in the second case, when it looked for the stopped processes. So we repeated it with 24 query nodes at 150 a second, pausing and waking the text nodes in turn, but had only two busy cores.
There the text nodes **saved calls and nothing else**. A search made 18, 14 and 12 calls with them, and 29, 28 and 29 without. It took 12.4, 11.8 and 9.1 ms of CPU in all roles, against 10.0, 9.3 and 9.8.
The p99 was 353, 508 and 369 ms, against 163, 132 and 484. The first two runs with them also had a burst of compaction.
We take the cause to be hedging: a text node that is late has its whole share asked of the query nodes too. So text nodes need cores of their own. They have not been run across machines.

They bound the calls, and not the work: each region still has its own postings, so a search's time grows with the collection. That is why they are optional, and why postings stay on the query nodes too.

## The checks

`TestTextNodesAnswerInPlaceOfQueryNodes` compares searches with brute force while the query nodes refuse every read, and while the text nodes are paused, behind, dead and restarted. Every other round of the fuzzer has two text nodes.
