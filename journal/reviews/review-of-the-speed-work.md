# A review of the speed work

About 80 commits for the full load had been tested mostly by unit tests, and several of their paths begin only at sizes that no cluster in CI reaches.
An independent reader went through those that touch what a read may see, and then ran clusters with those paths forced on.

It found no wrong result, lost row or data race. It found one stall, [bug 1800](../bugs/bug-1800-a-view-tags-a-large-write-once-for-each-row.md), and one weakness that is not cured.

## What was read

| Change | The suspicion | Why it holds |
|---|---|---|
| A barrier's time comes from each shard's first grant | It is too early for a strong read, or the list of grants is empty | Each grant answers a probe sent since the barrier began. The list always ends with the latest, even when it is cut |
| A lease's proof is dated from when the search began | A search is dated before it arrived | The wait is measured before the clock that it is taken from is read. A strong read never has one, and it is not sent to a remote replica |
| A lease is renewed while its holder is a little behind | A revoked lease comes back, or counts too soon | That renewal needs an unrevoked lease. The holder counts it only once its feed has reached the grant |
| Followers write seals | A follower seals what it lacks | It waits for the interval's end, and fails unless it holds all of it. Hedged seals already went this way |
| An index inherits codes | Rows filed during the copy are lost or doubled | The rows and their times are published together, and later codes are skipped. **But displaced rows cost time in the square of their write's size: bug 1800** |
| A search does not wait for another that is indexing | A delete falls between the table and the scanned changes | One time divides them, and it is read first. Filters and IP still wait |
| Drafts and seal jobs travel as differences | A difference is applied to the wrong view | Each base has a random ID, and a failed call forgets it. Every field of a view and a region is encoded |
| A close call is scored again | The second reply overwrites the first, or adds a row | Replies are appended, and only the scores of rows already found change. The mask comes afterwards |
| The sieve of keys | A row that was added while catching up escapes its delete | A region only gains rows, and the sieve takes them before each batch |
| The reader keeps its buffers | A later round overwrites cells that are still needed | A third round, and a second ask, get new memory |

Kinds 200, 247, 250 and 252 are sent only under version 38, as are a seal job's fan-out, a backlog's sealer and a load's stolen time. Kinds 243 to 246, 248 and 249 are unused.

## What was run

All on a 32-core machine that others were using, with a load average of 50 to 400. "Idle" means nine cores that had no other work.

The **forced** build was made with `go build -overlay`, and is not kept. Every unfiltered search of one round that has a spare row is a close call. Seal jobs are always differences, the store
always fans out, a follower always seals, regions always sift, and gateways always pool their samples and plan for few rounds. Most searches act as if another were indexing.
Two gateways in one storm had settled 3,504 close calls; the other paths were not counted.

| Build | Run | Result |
|---|---|---|
| As it is | Lint, and both runs of the promise checker | Passed |
| As it is | 60 cases of upgrades, earlier releases and recall | Passed |
| As it is | The quick fault suite, idle | 14 of 14. 205,037 calls; 19,620 of 19,620 just-written rows were found |
| As it is | The planted bugs | Passed |
| Forced | 19 cases of recall, and 3 of the upgrade from ca3a802a | Passed |
| Forced | The quick fault suite, crowded | 13 of 14. 205,106 calls; 22,195 of 22,195 rows found. In `delete-lag` bounded queries twice stopped for 1.04 to 1.13 s, against 1 s |
| Forced | `delete-lag` with that seed, idle, to tell the crowding from the code | Passed |
| Forced, with the race detector | Three storms, on five crowded cores | No race in any log. `storm-on-the-log` passed. **The other two had no service a minute after healing**, so their histories were not judged |
| Forced, a few commits later | Those two storms with that seed, idle, without the race detector | Passed. 194 faults and 115,468 calls |

## A starved gateway can fall behind the views

In `storm-everywhere` every stage of every call took up to seconds, even decoding the request, and views were still being published. That looks like plain starvation.

In `storm-on-the-sealed-side` reads failed for a minute with "the collection has no view here". Both gateways' stacks showed `fileAhead` routing growing rows again.
A gateway adopts no view until that ends, and the query nodes had dropped the one that it had. The passes are meant to shrink, but grow if routing is slower than the writes, and nothing bounds their time.

That code is older than this work. It gave refusals and no wrong answer, and was seen only in the forced build, under the race detector, on starved cores. It has no test and no cure yet.
A limit on the passes' time would be the first thing to try.
