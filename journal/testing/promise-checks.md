# Runs of the promise check

[The promise check](../../test/promises/README.md) judges what clients saw against [the promises](../../test/promises/promises.md). This file
records every run, failures included. Add each new run, and do not repeat one in order to get a pass. Bugs are named by their
numbers in journal/bugs/README.md.

A seed fixes the rows and the kinds of fault, but not the timing, so a failure may not repeat:

    make promises PROFILE=slow SEED=579827 SECONDS=90

The 45 runs of the independent review at 624ed7e are summarised in the last column of the promises.

## 624ed7e, before the fixes

Every profile ran once, for 90 s, on a random seed. `timing`, `zones`, `slow`, `slow-bulk` and `busy` had three cores, and the others
two, with the nodes' folders in memory. The last two runs were made to try out `suite.py`. Of 30 runs, 22 kept every promise.
`run corrupt` falsified the record of `catalog` 218800 in 23 ways, and the checker caught all of them.

| Commit | Profile | Seed | Calls | Faults | Result |
|---|---|---|---|---|---|
| 624ed7e | `auto` | 334553 | 22,063 | 23 | **P58.** 24 inserts were refused while the store was down. [Bug 122](../bugs/bug-122-auto-ids-without-the-store.md), new. **Times not judged**; see below |
| 624ed7e | `auto-strings` | 245306 | 22,857 | 13 | held |
| 624ed7e | `back-to-back` | 789567 | 13,089 | 19 | held |
| 624ed7e | `balancer` | 810399 | 19,727 | 22 | held |
| 624ed7e | `balancer-auto` | 229392 | 20,575 | 20 | held |
| 624ed7e | `bulk` | 344164 | 14,804 | 21 | **Times not judged.** Probes had a p99 of 1.33 s between faults. No other promise was broken |
| 624ed7e | `busy` | 834718 | 28,520 | 17 | held |
| 624ed7e | `calm` | 849924 | 25,080 | 1 | held |
| 624ed7e | `catalog` | 218800 | 18,907 | 21 | held |
| 624ed7e | `clocks` | 967222 | 17,128 | 4 | held |
| 624ed7e | `late` | 365827 | 17,933 | 1 | **P42**, 655 times, all from held REST inserts. Bug 40. **P8**, 999 times, all from overtaken upserts. Bug 22. **P16, P21, P31 and P32** broke too; the cases that were read follow from those rows |
| 624ed7e | `long-no-meta` | 615708 | 43,181 | 2 | **P42.** A held pymilvus insert undid a takedown, 3 s after another held one. Bug 28. **P58.** 534 calls timed out or waited. [Bug 123](../bugs/bug-123-long-outage-of-meta-nodes.md), new |
| 624ed7e | `long-outage` | 730027 | 47,213 | 2 | held |
| 624ed7e | `machines` | 316899 | 26,780 | 22 | held |
| 624ed7e | `metrics` | 346019 | 21,834 | 19 | held |
| 624ed7e | `network` | 819991 | 19,771 | 17 | held |
| 624ed7e | `operations` | 991787 | 22,358 | 8 | held |
| 624ed7e | `retries` | 549370 | 17,604 | 21 | held |
| 624ed7e | `s3` | 133226 | 14,333 | 14 | **P58.** 758 reads that need vectors failed or waited. Bugs 85 and 87. **Times not judged**: p99 of 1.85 s between faults |
| 624ed7e | `slow` | 579827 | 13,617 | 7 | **P56.** Beside a query node with slow reads, 4 of 33 counts were over 80 ms. Bug 88 |
| 624ed7e | `slow-bulk` | 557463 | 15,803 | 9 | held |
| 624ed7e | `store` | 164797 | 19,736 | 11 | **P58.** 547 reads that need vectors failed or waited. Bugs 85 and 87. **P66.** A gateway said it was ready and answered nothing for 9 s. Bug 50; see below |
| 624ed7e | `storms` | 322074 | 16,575 | 44 | held |
| 624ed7e | `strings` | 659225 | 21,820 | 17 | held |
| 624ed7e | `timing` | 196890 | 13,232 | 13 | held |
| 624ed7e | `twins` | 588440 | 19,616 | 18 | held |
| 624ed7e | `wide` | 481327 | 15,098 | 18 | held |
| 624ed7e | `zones` | 478297 | 20,588 | 16 | held |
| 624ed7e | `auto` | 763461 | 22,559 | 20 | held |
| 624ed7e | `bulk` | 934386 | 18,651 | 20 | **P66**, a fault of the check; see below. **Times not judged**: p99 of 0.58 s between faults |

- **`store` 164797, P66.** A read of the store by gateway-1 was still hanging when the query nodes restarted on empty folders. They did not
  have that gateway's old view, so it failed its reads with "the collection has no view here", while gateway-2 answered. It said that it was
  ready throughout, because readiness asks only whether the gateway has a view, and not whether any query node serves it.
  That has since been [fixed](../reviews/review-of-progress.md).
- **`bulk` 934386, P66.** While a stream node's packets were dropped, one client's connection to gateway-1 stalled, and ten other clients
  were served by the same gateway. The check drops packets by local port number, and two connections can share an ephemeral port, which is the
  likely cause. The check has not been changed.
- **Times not judged.** In `auto` 334553 the slow probes all went to one gateway, in the two seconds after its packets had been dropped, which
  suggests the client's TCP backoff. In `bulk` and `s3`, probes through both gateways stalled for a second or two. Two cores may be too few for
  those profiles, and `bulk` has the large deletes of bugs 53 and 54. Neither cause was confirmed.
- **A lead.** In `bulk` 934386, meta-3 took 23 s to rejoin after a kill, and logged "etcd did not become a voter" nine times. That is within the
  90 s that the check allows.
- `long-outage` and `clocks` held on these seeds, though bugs 56 and 30 were open. One run that holds does not show that a bug is gone.

## After the first round of fixes

Every profile ran at least once, for 90 s, on a random seed, with the newest commit at the time. `timing`, `zones`, `slow`, `slow-bulk`, `bulk`, `s3` and
`busy` had three cores, and the others two. The machine's other cores were busy. Of 40 runs, 27 kept every promise. The only wrong answers
were those of bug 40, and no new bug was found. `late-dated` is new: it holds up REST requests that carry a send time, under faults.

| Commit | Profile | Seed | Calls | Faults | Result |
|---|---|---|---|---|---|
| d4809fd | `auto` | 216226 | 19,787 | 16 | held |
| e415456 | `auto-strings` | 661627 | 17,396 | 14 | held |
| 02caadb | `back-to-back` | 410485 | 16,357 | 18 | held |
| 99b00ae | `balancer` | 569617 | 17,617 | 17 | held |
| fc8c621 | `balancer` | 912286 | 16,593 | 21 | held |
| a4f0354 | `balancer` | 107367 | 15,648 | 16 | **Times not judged** for one slow node: p99 of 0.11 s between faults. No promise was broken |
| 150cc7c | `balancer-auto` | 686455 | 17,641 | 16 | **P56.** Beside a lossy query node, 5 of 32 queries with a limit and 3 of 17 deletes by filter were over their limits. Bug 88 |
| 273545b | `balancer-auto` | 937907 | 16,928 | 17 | **Times not judged** for one slow node: p99 of 0.08 s between faults. No promise was broken |
| a4f0354 | `balancer-auto` | 600194 | 16,040 | 19 | held |
| fc8c621 | `bulk` | 361872 | 17,491 | 17 | held |
| 273545b | `busy` | 184551 | 20,403 | 16 | **P56.** 6 of 16 deletes by filter were over 150 ms beside a slow meta node, as they were without it; see below |
| 02caadb | `calm` | 950960 | 17,636 | 1 | held |
| 62e392d | `catalog` | 938565 | 18,897 | 20 | held |
| d4809fd | `clocks` | 321336 | 17,025 | 4 | held |
| 273545b | `clocks` | 352650 | 15,873 | 7 | held |
| a4f0354 | `clocks` | 713383 | 15,442 | 7 | held |
| 99b00ae | `late` | 886917 | 16,149 | 1 | **P42**, 789 times, from 29 held REST inserts with no send time. Bug 40. **P21, P29 and P31** follow from those rows |
| 273545b | `late` | 219652 | 16,053 | 1 | **P42**, 899 times, from 28 such inserts. Bug 40. **P21, P29 and P31** follow |
| a4f0354 | `late` | 804757 | 16,101 | 1 | **P42**, 395 times, from 22 such inserts. Bug 40. **P21 and P31** follow |
| 62e392d | `late-dated` | 197067 | 15,058 | 17 | held |
| a4f0354 | `late-dated` | 322155 | 14,466 | 21 | held |
| 62e392d | `long-no-meta` | 977761 | 43,931 | 2 | **P58.** 1,340 calls timed out or waited, from 200 s into the outage. [Bug 123](../bugs/bug-123-long-outage-of-meta-nodes.md) |
| 02caadb | `long-outage` | 570048 | 43,138 | 2 | **P58.** 1,777 calls timed out or waited, from 195 s into the outage. Bug 123; see below |
| 63944a0 | `machines` | 652612 | 27,862 | 10 | held |
| e415456 | `metrics` | 309568 | 19,028 | 22 | **Times not judged**: p99 of 0.47 s between faults. No promise was broken |
| 76bc885 | `network` | 762222 | 19,083 | 17 | held |
| d4809fd | `operations` | 267421 | 18,182 | 12 | held |
| 99b00ae | `retries` | 704906 | 15,957 | 17 | held |
| fc8c621 | `retries` | 963317 | 17,253 | 20 | held |
| a4f0354 | `retries` | 295095 | 16,690 | 20 | held |
| fc8c621 | `s3` | 637133 | 19,539 | 16 | **P58.** 337 reads that need vectors failed or waited. Bugs 85 and 87. Nine other calls failed in the client; see below |
| fc8c621 | `slow` | 514392 | 13,565 | 7 | **P56.** Beside a query node with slow reads, 5 of 33 counts were over 80 ms. Bug 88 |
| 273545b | `slow-bulk` | 239875 | 13,393 | 8 | held |
| 76bc885 | `store` | 548714 | 16,963 | 15 | **P58.** 561 reads that need vectors failed or waited. Bugs 85 and 87. **Times not judged**: p99 of 0.37 s between faults |
| 63944a0 | `storms` | 208513 | 18,814 | 41 | held |
| 76bc885 | `strings` | 609269 | 20,683 | 18 | held |
| fc8c621 | `timing` | 161333 | 13,613 | 13 | held |
| e415456 | `twins` | 597694 | 17,195 | 23 | held |
| 02caadb | `wide` | 910426 | 13,957 | 19 | held |
| fc8c621 | `zones` | 438641 | 22,672 | 18 | held |

- **`late`.** Every broken promise follows from REST inserts with no send time that a proxy held, delivered, and then stayed connected for 0.2 s.
  When each record was judged again with only those inserts counted as concurrent with their takedowns, nothing else was broken.
  Overtaken upserts (bug 22) no longer show.
- **`long-outage` 570048** failed where 730027 had held at 624ed7e. Its latencies grow just as those of `long-no-meta` do. A direct comparison
  found counts and queries no costlier than at 624ed7e; [bug 123](../bugs/bug-123-long-outage-of-meta-nodes.md) has the figures.
- **`s3` 637133.** Two pymilvus clients could not connect to a gateway that had been restarted 3 s earlier, while other clients were served by it.
  That looks like gRPC's backoff between attempts to connect. The check charges it to the store's outage, which had just begun.
- **`busy` 184551.** Deletes by filter took 0.1 to 0.3 s at the median before and after the slow node too: 18 nodes saturate three cores. The check should have said that
  it could not judge times. But this profile leaves no probes between faults, and the check takes their p99 to be zero. The check has not been changed.
- **Times not judged.** In `metrics` 309568, searches took up to 0.7 s for one second after a change of metric. In `store` 548714, queries with a limit took 0.2 to 1 s from
  the end of one outage of the store until after the next. Neither cause was confirmed.

## be6a994

24 profiles ran once each, for 90 s, on random seeds, with the check as it was at that commit. `long-outage`, `long-no-meta`, `store`, `s3` and `slow` were left
for after the fixes of their bugs. `timing`, `zones`, `slow-bulk`, `bulk` and `busy` had three cores, and the others two. The machine's other cores were busy.
18 runs kept every promise. The only wrong answers were those of bug 40, and no new bug was found.

| Commit | Profile | Seed | Calls | Faults | Result |
|---|---|---|---|---|---|
| be6a994 | `auto-strings` | 769599 | 17,843 | 13 | held |
| be6a994 | `auto` | 631850 | 19,484 | 19 | held |
| be6a994 | `back-to-back` | 938511 | 14,271 | 19 | held |
| be6a994 | `balancer-auto` | 184989 | 17,589 | 21 | **Times not judged**: p99 of 1.57 s between faults, from one client's TCP backoff; see below |
| be6a994 | `balancer` | 729594 | 18,432 | 19 | held |
| be6a994 | `bulk` | 87908 | 16,111 | 21 | held |
| be6a994 | `busy` | 804370 | 22,088 | 19 | **P56.** Beside a stuttering stream node, strong searches, gets and deletes by filter were over their limits, as they were throughout the run; see below |
| be6a994 | `calm` | 332202 | 18,716 | 1 | held |
| be6a994 | `catalog` | 566190 | 15,257 | 18 | held |
| be6a994 | `clocks` | 441915 | 15,989 | 5 | held |
| be6a994 | `late-dated` | 362899 | 13,885 | 19 | held |
| be6a994 | `late` | 828455 | 15,787 | 1 | **P42**, 758 times, all from held REST inserts with no send time. Bug 40. **P21 and P31** follow: with those inserts counted as concurrent with their takedowns, nothing was broken |
| be6a994 | `machines` | 888563 | 24,218 | 10 | **Times not judged**: p99 of 0.29 s between faults, through all four gateways. No promise was broken |
| be6a994 | `metrics` | 893553 | 17,007 | 20 | **Times not judged**: p99 of 0.31 s. Calls took up to 0.5 s for a second after two changes of metric, as in `metrics` 309568 |
| be6a994 | `network` | 854018 | 16,764 | 18 | held |
| be6a994 | `operations` | 504589 | 17,304 | 10 | held |
| be6a994 | `retries` | 449395 | 15,559 | 19 | held |
| be6a994 | `slow-bulk` | 697779 | 13,367 | 8 | held |
| be6a994 | `storms` | 934339 | 14,627 | 43 | held |
| be6a994 | `strings` | 449917 | 16,387 | 17 | **Times not judged**: p99 of 1.53 s, from the same cause |
| be6a994 | `timing` | 511793 | 14,270 | 14 | held |
| be6a994 | `twins` | 946585 | 15,622 | 23 | held |
| be6a994 | `wide` | 329215 | 12,855 | 21 | held |
| be6a994 | `zones` | 41539 | 18,071 | 17 | held |

- **`busy` 804370.** Deletes by filter took 0.14 to 0.31 s at the median during every fault, and strong searches 0.05 to 0.09 s. `busy` 780630, below, shows that this
  profile misses the limits on three cores with no fault at all. So P56 has not been judged at that load.
- **`balancer-auto` 184989 and `strings` 449917.** A gateway's packets were dropped for 3.5 s, and the probes' one connection to it stayed silent for 4 s more. In the first
  run, other clients were served by that gateway meanwhile. When the times were judged again with that silence counted as part of the fault, `strings` held.
  In `balancer-auto`, 2 of 16 deletes by filter took 0.16 and 0.18 s beside a lossy stream node, which is over P56's tenth. It had handed over its lead 2 s earlier, and
  such deletes were as slow in the seconds before the fault, so two cores are the likely cause. That was not confirmed, and no bug was filed.
- **Faults that no probe saw.** In `catalog`, `retries`, `late-dated` and `machines`, the first fault or two ended before the probes had started. Other runs in this table and the earlier ones may have the same gap.

## be6a994, with new drills

Six new profiles have [drills](../../test/promises/README.md). These are all the runs that were made while writing them, with the 624ed7e binary too, to show that
the rules can fail. `busy` and `catalog` tried out the changes listed below. Each run had two cores, and `busy` three.
One more, `callers` 532301 at be6a994, was stopped early to free its cores, and has no verdict.
`run corrupt` falsified the drills' observations in 68 ways, at least one for each rule, and the checker caught all of them.

| Commit | Profile | Seed | Calls | Faults | Result |
|---|---|---|---|---|---|
| be6a994 | `busy` | 780630 | 29,696 | 19 | **Times not judged** for one slow node: p99 of 0.17 s with no fault. No promise was broken |
| be6a994 | `callers` | 564733 | 9,099 | 6 | held, but its first costly reads came before the probes had started |
| be6a994 | `callers` | 6244 | 14,575 | 11 | held |
| be6a994 | `catalog` | 538234 | 12,886 | 9 | held |
| be6a994 | `damage` | 817813 | 8,906 | 6 | **P95, a fault of the drill.** Its file fitted in one batch, so the import wrote nothing and had no `--skip` to give. The file is now larger |
| be6a994 | `damage` | 319263 | 11,261 | 7 | held |
| be6a994 | `durability` | 299400 | 24,698 | 8 | **P64, a fault of the drill**; see below |
| be6a994 | `durability` | 385491 | 24,306 | 10 | held |
| be6a994 | `erasure` | 473209 | 29,204 | 10 | held |
| be6a994 | `security` | 104687 | 1,552 | 3 | **A fault of the drill**, which did not expect a gRPC error from a method that is unsupported |
| be6a994 | `security` | 272757 | 8,261 | 3 | **P84, a fault of the rule**, whose list of reads lacked `AllocTimestamp`. That only reads the clock. The record holds when judged again |
| be6a994 | `takedowns` | 91342 | 16,599 | 7 | **P41.** A resent insert came back in a collection that had been created anew. Bug 124 |
| be6a994 | `takedowns` | 797703 | 20,939 | 11 | **P41.** Bug 124 again. This run added the reused retry ID |
| 624ed7e | `callers` | 932676 | 14,821 | 7 | **P73** (bug 74): a core was still busy after the caller had left. **Times not judged** |
| 624ed7e | `damage` | 386072 | 12,300 | 6 | **P69** (bug 95) and **P78** (20) |
| 624ed7e | `durability` | 486287 | 23,387 | 9 | held, so these faults did not show bugs 1 and 2. The store was away for only 6 s under the running cluster |
| 624ed7e | `security` | 306329 | 10,558 | 4 | **P84** (bug 80) and **P86** (83). **P42** and **P31**, from a held pymilvus insert, as in bug 28 |
| 624ed7e | `takedowns` | 771955 | 11,752 | 7 | **P41** twice (bugs 34 and 124), **P46** five times (16, 17, 19, 102 and 103), **P49** (35) and **P96** (99) |

- **`durability` 299400.** A query node lost an idle collection's region 5 s into a cut. That cut was the failpoint `link/from`, under which a node accepts a connection and closes it.
  The coordinator takes that for a refusal, and P64 is about silence. The drill now drops the node's packets as well, and `durability` 385491 held.

### Changes to the check itself

1. **No probes between faults.** A profile that rests for under 2 s now ends with 5 s of calm, and a run with fewer than 100 calm probes fails. Before, their p99 was taken as zero.
2. **Shared ephemeral ports.** Linux gives one local port to connections with different destinations: 46 ports were shared among 1,400 connections to 14 listeners. Packets are now dropped
   by a node's listening ports, and by both ports of each connection that it has made. The victim loses the same packets as before, and bystanders lose none.
3. **gRPC's backoff.** When pymilvus cannot connect, the client at once tries a connection of its own. P58 excuses the failure only if that one was served, and the gateway had
   been a victim within the last 10 s. No run has met this case since, so it is untested.
4. **TCP's backoff.** When a gateway's packets have been dropped, the fault is taken to last as long again, plus 0.5 s. The other gateways are judged throughout, and a run no longer gives up judging times.
5. **Faults before the clients.** The first fault now waits until every client has started.
6. **A falsification.** On `catalog` 538234, `run corrupt` was stopped after 18 of its 23 ways, and reported four as missed. It had chosen a row that a later row of the same call replaced,
   so the checker complained under P8 and not under the promise expected. It now chooses a row that was written. The six ways that use that choice were tried again, and each was caught.

## After the fixes of bugs 85 to 87, 123 and 145

These runs used the check as it was at be6a994, without the changes above.

| Commit | Profile | Seed | Calls | Faults | Result |
|---|---|---|---|---|---|
| be6a994 | `long-no-meta`, on two cores | 977761 | 42,867 | 2 | **P58.** 1,083 calls timed out or waited. This run was profiled for bug 123 |
| With the fixes of bugs 87 and 123 | `long-no-meta`, on two cores | 977761 | 49,297 | 2 | held |
| 4fff58d | `long-outage`, on two cores | 570048 | 48,454 | 2 | held |
| 4fff58d | `store`, with the default vector cache | 352780 | 24,580 | 14 | held |
| 4fff58d | `store`, with the cache at zero | 67721 | 20,484 | 16 | **P58.** 495 reads that need vectors failed or waited, as they must. 13 other calls failed; see below |

- **`store` 67721.** Of the reads that failed for want of vectors, 187 got an error that names the store, and 12 ran out of time without one: see [the review](../reviews/review-of-outages.md).
  The check printed three of the 13 other failures. In each, pymilvus could not connect to a gateway that had been restarted 2 s earlier. That looks like gRPC's backoff, as in `s3` 637133.

## After the second round of fixes

Each run lasted 90 s, plus its drills, on a random seed. `slow`, `zones`, `timing`, `slow-bulk` and `callers` get three cores, and the others two. The machine's other cores were busy.
Of 31 runs, 22 kept every promise. The only wrong answers were those of bug 40. Bugs 151, 152 and 157 are new, and all three are about time or availability.

There was no time for `network`, `back-to-back`, `machines`, `metrics`, `wide`, `calm`, `busy`, `long-outage` and `long-no-meta`.

| Commit | Profile | Seed | Calls | Faults | Result |
|---|---|---|---|---|---|
| 348d1ec | `balancer` | 857854 | 19,028 | 17 | **Times not judged** for one slow node: p99 of 0.17 s with no fault, mostly in the first seconds of the load. No promise was broken |
| 348d1ec | `retries` | 627992 | 19,179 | 18 | held |
| 348d1ec | `late-dated` | 934962 | 18,551 | 20 | held |
| 348d1ec | `takedowns` | 121466 | 32,000 | 24 | held |
| 348d1ec | `twins` | 508830 | 18,278 | 20 | held |
| 348d1ec | `store` | 396365 | 20,159 | 13 | **P58.** 703 reads that need vectors failed or waited, as they must with the cache at zero. No other call did |
| 348d1ec | `s3` | 259830 | 17,774 | 7 | **P54.** 328 bounded reads failed or waited, while reads of vectors kept the store saturated. [Bug 152](../bugs/bug-152-saturated-store-after-a-pause.md), new. **P58**, for 458 reads that need vectors, with the cache at zero |
| 348d1ec | `slow` | 390123 | 17,336 | 8 | **P56.** Beside a query node with slow reads, 5 of 33 queries with a limit were over 80 ms. [Bug 151](../bugs/bug-151-query-node-with-slow-reads.md), new |
| 348d1ec | `durability` | 603200 | 31,854 | 17 | held |
| 348d1ec | `erasure` | 983238 | 42,436 | 32 | held |
| 348d1ec | `store`, with the default vector cache | 737135 | 22,665 | 14 | held |
| 348d1ec | `damage` | 299063 | 24,499 | 22 | held |
| 348d1ec | `s3`, with pauses of the store only | 622057 |  |  | **No verdict, a fault of the check.** It chose SeaweedFS's port 8888 for a gateway, so the cluster did not start. It now avoids those ports |
| be6a994 | `s3`, with pauses of the store only | 409048 | 16,187 | 3 | **P58**, for 2,619 reads that need vectors and 267 other calls. This run was made to see whether bug 152 is older than the fixes |
| 348d1ec | `operations` | 460079 | 19,149 | 10 | held |
| 348d1ec | `catalog` | 727990 | 19,386 | 13 | held |
| 348d1ec | `storms` | 550957 | 18,991 | 42 | held |
| ff720cd | `auto` | 699834 | 17,785 | 16 | held |
| ff720cd | `clocks` | 32628 | 18,323 | 9 | held |
| ff720cd | `balancer-auto` | 724803 | 18,275 | 20 | **Times not judged** for one slow node: p99 of 0.11 s with no fault. No promise was broken |
| ff720cd | `zones` | 126945 | 20,868 | 19 | held |
| ff720cd | `timing` | 317639 | 14,464 | 14 | held |
| ff720cd | `security` | 347673 | 23,100 | 18 | held |
| ff720cd | `slow-bulk` | 775767 | 16,456 | 9 | held |
| ff720cd | `callers` | 288231 | 23,464 | 24 | held |
| ff720cd | `late` | 460630 | 19,717 | 1 | **P42**, 573 times, all from held REST inserts with no send time. Bug 40. **P21 and P31** follow: with those inserts counted as concurrent with their takedowns, nothing was broken |
| ff720cd | `bulk` | 239698 | 15,651 | 24 | **P54.** Four bounded counts took 1.1 to 1.5 s just after a delete of 239,000 keys. [Bug 157](../bugs/bug-157-first-count-after-a-bulk-delete.md), new |
| ff720cd | `strings` | 409043 | 22,515 | 17 | held |
| ff720cd | `auto-strings` | 762327 | 20,979 | 18 | held |
| e20af0f | `retries` | 151592 | 18,366 | 20 | held |
| e20af0f | `takedowns` | 704195 | 31,197 | 23 | held |
| the fix of bug 157 | `bulk` | 239698 | 16,163 | 24 | **P54**, on two cores. Five bounded counts took over a second just after a bulk delete. [Bug 157](../bugs/bug-157-first-count-after-a-bulk-delete.md) stays open |
| the fix of bug 157 | `bulk` | 239698 | 19,319 | 26 | held, on four cores |

### An independent review of the changes to the check

This covers the six [changes](#changes-to-the-check-itself) above, and the cut in P64's drill. One was too lenient, and has been narrowed. None was found to have hidden a real breach.

- **The excuse under P58 (3) was too wide.** pymilvus says "Fail connecting to server" for any failure of its first call, and not only during gRPC's backoff. Against a stub server that accepted
  the connection, and then ignored or failed that call, the client still recorded grounds for the excuse. The outage itself could also count as the fault that had struck the gateway.
  Now gRPC's own error must say that the connection was refused, and that fault must have ended. With the stub, a restart still gives those grounds, and the other two cases do not.
- **The longer packet drop (4) stands.** The struck gateway's own clients were never held to P52 to P54 during that fault or just after it. The other gateways are now judged for longer, and the struck one must still answer
  before the fault counts as over. In `strings` 449917 and `balancer-auto` 184989 it answered its first client within 0.4 s of the end of the drop, and its last after 3.6 and 4.3 s, which fits TCP's backoff.
  Two things are lost: a gateway that was really slow in those seconds no longer fails the run as "times not judged", and the next fault comes about 4 s later. `back-to-back` has no such fault, so it is unchanged.
- **P64's cut stands, because the first drill was wrong.** In `durability` 299400 the coordinator logged "cannot reach 127.0.0.1:17820: EOF". Under the failpoint the node accepted the connection and closed it, which a machine that is cut off
  cannot do. docs/deployment.md drew the line between silence and refusal at 624ed7e already. The new cut keeps the failpoint, the 10 s and the rule, and adds the loss of packets.
  Two limits remain. The scenario `brief-and-long-cuts` passes under the failpoint alone, probably because its busy collection meets the silence before the refusal. And without network namespaces the drill tries only the pause.
- **Changes 1 and 5 are stricter. Changes 2 and 6 are as strict.** These were judged by reading them.

## aa893e9

Each run had a random seed, and lasted 90 s, or 20 s after the drills of `loads` and `programs`. `busy`, `slow`, `slow-bulk`, `zones`, `timing`, `s3`, `loads`, `bulk` and `operations` get three cores, and the others two.
The machine's other cores were busy. Of 29 runs, 20 kept every promise. Bugs 161, 162 and 176 are new, and all were found by the new profiles `loads` and `programs`.
The only other wrong answers were those of bug 40.

There was no time for `takedowns`, `erasure`, `durability`, `damage`, `callers`, `security`, `catalog`, `storms`, `late-dated`, `twins`, `strings`, `auto` and `auto-strings`.

| Commit | Profile | Seed | Calls | Faults | Result |
|---|---|---|---|---|---|
| aa893e9 | `network` | 75677 | 19,300 | 16 | held |
| aa893e9 | `back-to-back` | 431316 | 17,095 | 19 | held |
| aa893e9 | `long-no-meta` | 879069 | 50,682 | 2 | held |
| aa893e9 | `long-outage` | 190517 | 49,879 | 2 | held |
| aa893e9 | `machines` | 759873 | 31,333 | 15 | held |
| aa893e9 | `programs` | 65531 | 28,954 | 8 | **P35**, twice. Bugs [161](../bugs/bug-161-node-iterator-with-a-failed-page.md) and [162](../bugs/bug-162-node-iterator-under-inserts.md), new. **P87 and P98, faults of the drills**; see below |
| aa893e9 | `loads` | 521368 | 24,444 | 8 | **P102.** Small inserts had a p99 of 150.2 ms beside a backfill. [Bug 176](../bugs/bug-176-searches-beside-a-backfill.md), new |
| aa893e9 | `metrics` | 487262 | 19,588 | 19 | held |
| aa893e9 | `calm` | 640771 | 22,999 | 1 | held |
| aa893e9 | `wide` | 462078 | 15,783 | 21 | held |
| aa893e9 | `busy` | 504814 | 25,559 | 19 | **Times not judged** for one slow node: p99 of 0.24 s with no fault. No promise was broken |
| aa893e9 | `loads` | 752975 | 29,486 | 9 | **P102.** Searches had a p99 of 111 to 132 ms beside a backfill. Bug 176 |
| aa893e9 | `balancer-auto` | 453346 | 18,628 | 18 | held |
| aa893e9 | `late` | 493937 | 19,244 | 1 | **P42**, 1,063 times, all from held REST inserts with no send time. Bug 40. **P21, P29 and P31** follow: with those inserts counted as concurrent with their takedowns, nothing was broken |
| aa893e9 | `clocks` | 259196 | 18,947 | 4 | held |
| aa893e9 | `retries` | 271425 | 21,071 | 20 | held |
| aa893e9 | `programs` | 359325 | 35,975 | 7 | **P35**, twice. Bugs 161 and 162 |
| aa893e9 | `balancer` | 563480 | 17,570 | 19 | **Times not judged** for one slow node: p99 of 0.09 s with no fault, mostly in the first seconds of the load. No promise was broken |
| aa893e9 | `store` | 766628 | 19,133 | 10 | **P58.** 694 reads that need vectors failed or waited, as they must with the cache at zero. No other call did |
| aa893e9 | `store`, with the default vector cache | 161774 | 21,789 | 15 | held |
| aa893e9 | `timing` | 852197 | 14,497 | 13 | held |
| aa893e9 | `loads`, with the backfill only | 257813 | 10,453 | 6 | held |
| aa893e9 | `slow` | 968482 | 16,747 | 8 | held |
| aa893e9 | `s3` | 548586 | 16,479 | 13 | **P58.** 712 reads that need vectors failed or waited, as they must with the cache at zero. No other call did |
| aa893e9 | `zones` | 848278 | 22,659 | 20 | held |
| aa893e9 | `s3`, with the default vector cache | 314539 | 24,730 | 21 | held |
| aa893e9 | `operations` | 723696 | 21,638 | 10 | held |
| aa893e9 | `slow-bulk` | 205058 | 16,601 | 9 | held |
| aa893e9 | `bulk` | 373765 | 17,962 | 21 | held |

- **`programs` 65531.** The build named no commit, because the machine's Go settings had `-buildvcs=false`, and the drill's empty `GOFLAGS` did not override them. It now asks for Go's default.
  A base file was rightly refused with "version 77, and this program reads only version 1", but the drill expected the 2 of seal files. It now expects the version of the file that is named.
  No rule changed. The run is left out of the promises' last results, and `programs` 359325 used the mended drills.
- **`loads`.** The second and third runs were made to find the cause of the first one's failure, and record more about the slowest calls. The load and the rules were the same.
  The recall metric was within 0.022 of the truth for every kind of search. Past saturation, the median refusal took 0.06 and 0.13 s.
- **The new rules can fail.** `run corrupt` falsified `programs` 359325 and `loads` 752975 in 22 ways, and the checker caught all of them. Two more had no chance, since that rule of P102 was already broken.
- One run that holds does not show that bug 151 or 152 is gone.

## 7365f60 to 88d3907, after the third round of fixes

The check was not changed for these runs. Each had a random seed, and lasted 90 s, or 20 s after the drills of `programs`. `callers`, `slow`, `slow-bulk`, `zones`, `timing` and `s3` got three cores, and the others two.
The machine's other cores were busy. There were 57 runs, with 1,399,440 calls and 1001 faults, and 50 of them kept every promise. Bug 183 is new, and is about time. The only wrong answers were those of bugs 40 and 162.

The first run was `make promises PROFILE=calm` in a fresh clone, which had been given a copy of SeaweedFS to save building it. There was no time for `busy` and `loads`.

| Commit | Profile | Seed | Calls | Faults | Result |
|---|---|---|---|---|---|
| 7365f60 | `calm` | 25361 | 26,032 | 1 | held |
| 7365f60 | `takedowns` | 533600 | 30,024 | 26 | held |
| 7365f60 | `erasure` | 542745 | 44,317 | 29 | held |
| 7365f60 | `durability` | 641394 | 30,772 | 15 | held |
| 7365f60 | `damage` | 703699 | 23,242 | 21 | held |
| 7365f60 | `security` | 904341 | 20,747 | 20 | held |
| 7365f60 | `operations` | 955590 | 21,034 | 8 | held |
| 7365f60 | `catalog` | 98387 | 22,385 | 18 | held |
| 7365f60 | `programs` | 401276 | 29,441 | 7 | **P35.** Under inserts, the Node SDK's iterator skipped 147 rows. [Bug 162](../bugs/bug-162-node-iterator-under-inserts.md). Its failed page now throws, so bug 161 did not show |
| 7365f60 | `storms` | 132190 | 19,838 | 48 | held |
| 7365f60 | `late-dated` | 71524 | 20,072 | 17 | held |
| 7365f60 | `twins` | 326922 | 20,904 | 23 | held |
| 7365f60 | `strings` | 221261 | 21,810 | 18 | held |
| 7365f60 | `auto` | 759924 | 23,507 | 23 | held |
| 7365f60 | `auto-strings` | 659526 | 21,977 | 24 | held |
| 7365f60 | `late` | 878958 | 20,461 | 1 | **P42**, 1,012 times. Bug 40. **P21 and P31** follow; see below |
| 7365f60 | `retries` | 365656 | 20,710 | 19 | held |
| 7365f60 | `balancer` | 811922 | 21,165 | 21 | held |
| 7365f60 | `balancer-auto` | 483561 | 23,189 | 21 | held |
| 7365f60 | `clocks` | 688372 | 19,793 | 5 | held |
| 7365f60 | `late` | 200889 | 20,336 | 1 | **P42**, 933 times. Bug 40. **P21, P29 and P31** follow; see below |
| 7365f60 | `retries` | 516102 | 21,855 | 22 | held |
| 7365f60 | `balancer` | 415187 | 23,589 | 20 | held |
| 7365f60 | `balancer-auto` | 2239 | 25,509 | 24 | held |
| 7365f60 | `clocks` | 472033 | 21,680 | 4 | held |
| 48ea508 | `slow` | 11970 | 16,883 | 8 | held |
| 48ea508 | `callers` | 466963 | 22,952 | 22 | held |
| 48ea508 | `timing` | 945737 | 14,163 | 14 | held |
| 48ea508 | `zones` | 37430 | 22,541 | 19 | held |
| 48ea508 | `slow-bulk` | 297684 | 16,420 | 9 | held |
| 48ea508 | `long-outage` | 77985 | 49,861 | 2 | held |
| 48ea508 | `s3` | 684578 | 24,469 | 20 | **P58.** 1,667 reads that need vectors failed or waited, as they must with the cache at zero. No other call did. **Times not judged** for two faults; see below |
| 48ea508 | `clocks` | 702549 | 19,531 | 5 | held |
| 48ea508 | `s3`, with the default vector cache | 355752 | 27,838 | 17 | held |
| 48ea508 | `late` | 747201 | 20,370 | 1 | **P42**, 770 times. Bug 40. **P21, P29 and P31** follow; see below |
| 48ea508 | `retries` | 974816 | 21,465 | 17 | held |
| 48ea508 | `balancer-auto` | 353866 | 21,861 | 21 | held |
| 48ea508 | `balancer` | 299411 | 23,178 | 23 | held |
| 48ea508 | `store` | 348122 | 21,116 | 15 | **P58.** 728 reads that need vectors failed or waited, as they must with the cache at zero. No other call did |
| 48ea508 | `store`, with the default vector cache | 869065 | 27,768 | 12 | held |
| 48ea508 | `operations` | 951265 | 21,220 | 12 | held |
| 48ea508 | `takedowns` | 426664 | 29,709 | 26 | held |
| 48ea508 | `damage` | 288741 | 24,406 | 20 | held |
| 48ea508 | `erasure` | 286745 | 44,778 | 30 | held |
| 48ea508 | `security` | 457425 | 20,613 | 23 | held |
| 48ea508 | `durability` | 202278 | 30,282 | 23 | held |
| 48ea508 | `storms` | 327271 | 22,128 | 52 | held |
| 48ea508 | `network` | 703334 | 28,961 | 19 | held |
| 48ea508 | `machines` | 788542 | 32,606 | 18 | held |
| 48ea508 | `back-to-back` | 190934 | 17,768 | 18 | **P54.** Three bounded reads took 1.2 to 3.0 s when a query node was cut off just after another had come back. [Bug 183](../bugs/bug-183-read-is-hedged-only-once.md), new |
| 48ea508 | `metrics` | 107917 | 23,133 | 23 | held |
| 48ea508 | `bulk` | 523769 | 16,504 | 20 | held |
| 48ea508 | `long-no-meta` | 823951 | 50,756 | 2 | held |
| 48ea508 | `wide` | 910104 | 17,910 | 17 | held |
| 88d3907 | `operations` | 550489 | 23,233 | 12 | held |
| 88d3907 | `retries` | 119367 | 21,763 | 20 | held |
| 88d3907 | `takedowns` | 43290 | 28,865 | 25 | held |

- **`late`.** Each record was judged again with one kind of call counted as concurrent with its takedown: a held REST insert with no send time, whose proxy stayed connected for 0.2 s after delivering it.
  That is the case of bug 40. Nothing was then broken, so none of the 101 such inserts whose proxy hung up at once came back, and no pymilvus call undid a later write.
- **`s3` 684578, times not judged.** A storm dropped a gateway's packets for about 3 s. That gateway answered a client 0.3 s after the drop ended, but the probes' connection stayed silent for 3 s, which fits TCP's backoff.
  The check [waits for that](#changes-to-the-check-itself) after a drop by itself, but not after a storm, so it counted those probes as having met no fault. This is a fault of the check, and is not mended.
  When the record was judged again with the same allowance for the storm, the probes' p99 was 0.08 s, and P52 to P54 held in both faults. The run was not repeated.
- **Errors with the cache at zero.** No read that was sent between the end of an outage and the next fault failed. In `s3` 684578 and `store` 348122, 1,664 reads failed during outages, and 21 of those that need vectors got no error that names the store.
  Eleven were REST calls that sent no `Request-Timeout`, which is [a known limit](../reviews/review-of-outages.md#limits-that-remain). Nine gRPC calls were still waiting when that storm dropped their gateway's packets, and timed out during the drop.
  One was refused because a node had not answered.
- **The last results** in the list of promises are from the runs at 48ea508, or else at 7365f60. The three runs at 88d3907 are left out, so that they hide no failure of a profile that was not run there.

## 2bde2fa

Each run had a random seed, and lasted 90 s, or 20 s after the drills of `loads` and `programs`. `loads`, `busy` and `s3` got three cores, and the others two. The machine's other cores were busy.
There were 28 runs, with 741,024 calls and 473 faults, and 23 of them kept every promise. No bug is new, and the only wrong answers were those of bugs 40 and 162. No run was repeated.

There was no time for `calm`, `strings`, `auto`, `wide`, `zones`, `slow`, `slow-bulk`, `balancer`, `long-outage`, `callers` and `timing`.

| Commit | Profile | Seed | Calls | Faults | Result |
|---|---|---|---|---|---|
| 2bde2fa | `operations` | 345004 | 23,427 | 13 | held |
| 2bde2fa | `damage` | 936625 | 24,389 | 23 | held |
| 2bde2fa | `takedowns` | 369472 | 29,470 | 27 | held |
| 2bde2fa | `erasure` | 992435 | 44,095 | 35 | held |
| 2bde2fa | `durability` | 151681 | 31,969 | 16 | held |
| 2bde2fa | `long-no-meta` | 648545 | 50,872 | 2 | held |
| 2bde2fa | `catalog` | 80223 | 23,274 | 21 | held |
| 2bde2fa | `storms` | 425523 | 21,819 | 44 | held |
| 2bde2fa | `machines` | 921472 | 32,117 | 13 | held |
| 2bde2fa | `store` | 552898 | 22,249 | 15 | **P58.** 710 reads that need vectors failed or waited, as they must with the cache at zero. No other call did |
| 2bde2fa | `store`, with the default vector cache | 220920 | 25,253 | 14 | held |
| 2bde2fa | `loads` | 392762 | 24,695 | 8 | held |
| 2bde2fa | `busy` | 661213 | 40,505 | 20 | **Times not judged** for one slow node: p99 of 0.11 s with no fault, on three cores. No promise was broken |
| 2bde2fa | `programs` | 36110 | 50,835 | 7 | **P35.** Under inserts, the Node SDK's iterator skipped 143 rows. [Bug 162](../bugs/bug-162-node-iterator-under-inserts.md) |
| 2bde2fa | `s3` | 179086 | 18,488 | 13 | **P58.** 1,822 reads that need vectors failed or waited, as they must with the cache at zero. No other call did |
| 2bde2fa | `s3`, with the default vector cache | 70563 | 28,019 | 6 | held |
| 2bde2fa | `late` | 619600 | 20,394 | 1 | **P42**, 1,033 times. Bug 40. **P21, P29 and P31** follow: with its inserts counted as concurrent with their takedowns, nothing was broken |
| 2bde2fa | `security` | 637594 | 19,748 | 17 | held |
| 2bde2fa | `bulk` | 969720 | 17,798 | 21 | held |
| 2bde2fa | `late-dated` | 432089 | 17,863 | 20 | held |
| 2bde2fa | `back-to-back` | 669446 | 17,576 | 20 | held |
| 2bde2fa | `metrics` | 416535 | 24,142 | 20 | held |
| 2bde2fa | `retries` | 315495 | 20,841 | 19 | held |
| 2bde2fa | `twins` | 436885 | 22,477 | 23 | held |
| 2bde2fa | `clocks` | 331678 | 20,428 | 8 | held |
| 2bde2fa | `balancer-auto` | 123077 | 21,709 | 13 | held |
| 2bde2fa | `network` | 888462 | 23,126 | 18 | held |
| 2bde2fa | `auto-strings` | 956864 | 23,446 | 16 | held |

- **Errors with the cache at zero.** No read that was sent between the end of an outage and the next fault failed. Of the 1,677 reads that failed during outages, ten got no error that names the store.
  All ten were REST calls that sent no `Request-Timeout`, which is [a known limit](../reviews/review-of-outages.md#limits-that-remain).
- Bugs 157, 176 and 183 were open at this commit, although `bulk`, `loads` and `back-to-back` held.

### TCP's backoff after a storm

The fault of the check that `s3` 684578 showed is mended, in all of these runs but the first three. A run now notes when each drop of packets begins and ends. A probe is left out of the calm figure only if it went to the gateway
whose packets were dropped, and ended no later than 0.5 s after as long again as the drop had lasted. That figure decides only whether a run's times can be judged. No fault, limit or timing changed, and those probes are still judged by every rule.

The record of `s3` 684578 was judged again with such a note added by hand, and then falsified:

| The record | p99 with no fault | Result, besides the reads that need vectors |
|---|---|---|
| As it was | 0.64 s | times not judged |
| With the drop noted | 0.08 s | P52 to P54 were judged, and held |
| With the drop noted for the other gateway | 0.64 s | times not judged |
| The gateway stays silent for 0.5 s after the backoff must have ended | 1.94 s | times not judged |
| The other gateway is slow during the backoff | 0.31 s | times not judged |
| Strong reads stall for 2 s when one node fails | 0.08 s | **P52** |

`storms` 425523 met such a storm, and held. One thing is lost, as after a drop by itself: a gateway that is really slow within the backoff, and only then, no longer fails the run as "times not judged".

## c40d27d

This is the closing check of the round, and it ran every profile. Each run had a random seed, and lasted 90 s, or 20 s after the drills of `loads` and `programs`.
`timing`, `zones`, `slow`, `slow-bulk`, `busy`, `callers`, `loads` and `s3` got three cores, and the others two. The machine's other cores were busy.
There were 39 runs, with 959,691 calls and 641 faults, and 33 of them kept every promise. The only wrong answers were those of bugs 40 and 162. No run was repeated.

| Commit | Profile | Seed | Calls | Faults | Result |
|---|---|---|---|---|---|
| c40d27d | `programs` | 822837 | 24,633 | 8 | **P35.** Under inserts, the Node SDK's iterator skipped 144 rows. [Bug 162](../bugs/bug-162-node-iterator-under-inserts.md) |
| c40d27d | `erasure` | 969241 | 45,183 | 33 | held |
| c40d27d | `long-no-meta` | 338091 | 50,811 | 2 | held |
| c40d27d | `long-outage` | 31966 | 50,056 | 2 | held |
| c40d27d | `takedowns` | 740159 | 28,783 | 27 | held |
| c40d27d | `loads` | 266038 | 23,776 | 9 | held |
| c40d27d | `damage` | 805863 | 23,734 | 24 | held |
| c40d27d | `durability` | 766810 | 31,814 | 20 | held |
| c40d27d | `security` | 676187 | 20,496 | 20 | held |
| c40d27d | `callers` | 893211 | 23,080 | 26 | held |
| c40d27d | `busy` | 253104 | 37,220 | 20 | **Times not judged** for one stuttering gateway: p99 of 0.11 s with no fault, on three cores, as at 2bde2fa. No promise was broken |
| c40d27d | `s3` | 745839 | 17,463 | 6 | **P58.** 2,727 reads that need vectors failed or waited, as they must with the cache at zero. No other call did |
| c40d27d | `s3`, with the default vector cache | 691185 | 26,210 | 12 | held |
| c40d27d | `bulk` | 30851 | 16,803 | 25 | held |
| c40d27d | `zones` | 50507 | 21,096 | 18 | held |
| c40d27d | `slow` | 478859 | 16,756 | 8 | held |
| c40d27d | `slow-bulk` | 420380 | 16,465 | 9 | **P56.** Beside a slow log replica, 2 of 18 deletes by filter took 0.52 s, during one large insert. Filed under [bug 176](../bugs/bug-176-searches-beside-a-backfill.md#beside-a-slow-log-replica); its cause is not proved |
| c40d27d | `timing` | 546173 | 14,472 | 14 | held |
| c40d27d | `calm` | 516984 | 26,541 | 1 | held |
| c40d27d | `strings` | 684077 | 21,571 | 27 | held |
| c40d27d | `auto` | 808780 | 24,045 | 16 | held |
| c40d27d | `auto-strings` | 776265 | 25,619 | 14 | held |
| c40d27d | `wide` | 959356 | 18,283 | 18 | held |
| c40d27d | `catalog` | 581501 | 22,285 | 19 | held |
| c40d27d | `store` | 459321 | 21,466 | 12 | **P58.** 712 reads that need vectors failed or waited, as they must with the cache at zero. No other call did |
| c40d27d | `storms` | 278428 | 24,574 | 43 | held |
| c40d27d | `retries` | 196504 | 22,318 | 19 | held |
| c40d27d | `late` | 988474 | 20,156 | 1 | **P42**, 721 times. Bug 40. **P21 and P31** follow: with its inserts counted as concurrent with their takedowns, nothing was broken |
| c40d27d | `late-dated` | 446073 | 19,923 | 21 | held |
| c40d27d | `network` | 530539 | 23,315 | 19 | held |
| c40d27d | `machines` | 969606 | 31,206 | 17 | held |
| c40d27d | `back-to-back` | 325938 | 16,211 | 18 | held |
| c40d27d | `balancer` | 836567 | 20,836 | 20 | held |
| c40d27d | `balancer-auto` | 579084 | 22,499 | 19 | held |
| c40d27d | `clocks` | 445325 | 19,554 | 5 | held |
| c40d27d | `twins` | 341294 | 20,842 | 22 | held |
| c40d27d | `metrics` | 411018 | 21,583 | 22 | held |
| c40d27d | `operations` | 162575 | 22,742 | 12 | held |
| c40d27d | `store`, with the default vector cache | 368314 | 25,271 | 13 | held |

- **`slow-bulk` 420380** is this profile's first failure in seven runs. One stall of half a second began just as the 3 s that P56 allows had ended, and caught one delete by filter at each gateway. The other 63 judgements of P56 in that run held.
  It resembles bug 176, but a part played by the slow replica has not been ruled out.
- **Errors with the cache at zero.** Of the 3,048 reads that were sent during an outage and failed, 210 got no error that names the store. Sixteen were REST calls whose client hung up after 8 s, which is [a known limit](../reviews/review-of-outages.md#limits-that-remain).
  The other 194, in `s3` 745839, were still waiting when every node was killed, 2.1 s after a pause of 35 s had ended. That run had two such pauses 2 s apart, which explains its larger count.
  Some reads that were sent in those two gaps failed too, since the next fault came before their answers. No read failed that did not overlap a fault.
- Bugs 157 and 176 are open at this commit, although `bulk` and `loads` held.

## b67bba4

An independent tester ran every profile, and then mixes of their own. Each run had a random seed and two or three cores, with the nodes' folders in memory. The machine's other cores were busy.
There were 76 runs, with 1,839,556 calls and 1,414 faults, and the checker passed 66 of them. **Three bugs are new, and one of them undoes a takedown.** The only other wrong answers were those of bugs 40 and 162.
`back-to-back`, `storms` and `machines` ran twice, on different seeds. The two runs that the tester's own mistakes spoilt were made again once those were mended. Every run is listed.

These lasted 90 s, or 20 s after the drills of `loads` and `programs`. `back-to-back` 274267 had two cores, and 450564 three.

| Commit | Profile | Seed | Calls | Faults | Result |
|---|---|---|---|---|---|
| b67bba4 | `busy` | 883961 | 42,774 | 24 | held |
| b67bba4 | `takedowns` | 455780 | 27,486 | 26 | held |
| b67bba4 | `operations` | 883489 | 26,432 | 11 | held |
| b67bba4 | `erasure` | 355884 | 42,393 | 31 | held |
| b67bba4 | `s3` | 611249 | 20,126 | 13 | **P58.** 1,879 reads that need vectors failed or waited, as they must with the cache at zero. No other call did |
| b67bba4 | `damage` | 331673 | 23,273 | 22 | held |
| b67bba4 | `durability` | 244806 | 31,216 | 15 | **P58.** One pymilvus client could not connect, which looks like gRPC's backoff; see below |
| b67bba4 | `storms` | 511328 | 21,145 | 50 | held |
| b67bba4 | `callers` | 678105 | 22,546 | 22 | held |
| b67bba4 | `machines` | 599311 | 30,874 | 22 | held |
| b67bba4 | `catalog` | 428702 | 23,899 | 21 | held |
| b67bba4 | `late-dated` | 14044 | 18,939 | 20 | held |
| b67bba4 | `network` | 296255 | 20,384 | 17 | held |
| b67bba4 | `long-no-meta` | 540673 | 50,847 | 2 | held |
| b67bba4 | `zones` | 742663 | 22,450 | 19 | held |
| b67bba4 | `s3`, with the default vector cache | 699310 | 26,605 | 13 | held |
| b67bba4 | `timing` | 589250 | 14,585 | 13 | held |
| b67bba4 | `back-to-back` | 274267 | 17,526 | 22 | **P54.** Bounded reads waited up to 1.5 s when a query node was lost just after another's cut had healed. New; see below |
| b67bba4 | `slow-bulk` | 652219 | 16,502 | 9 | held |
| b67bba4 | `retries` | 714028 | 21,690 | 20 | held |
| b67bba4 | `balancer-auto` | 261665 | 23,412 | 20 | held |
| b67bba4 | `clocks` | 556552 | 19,156 | 9 | held |
| b67bba4 | `loads` | 697391 | 23,213 | 8 | held |
| b67bba4 | `metrics` | 338008 | 23,287 | 19 | held |
| b67bba4 | `slow` | 75796 | 14,896 | 7 | held |
| b67bba4 | `bulk` | 582075 | 18,854 | 20 | held |
| b67bba4 | `security` | 876482 | 19,081 | 20 | held |
| b67bba4 | `back-to-back` | 450564 | 16,998 | 21 | held |
| b67bba4 | `auto-strings` | 595105 | 24,615 | 18 | held |
| b67bba4 | `twins` | 654554 | 22,259 | 25 | held |
| b67bba4 | `late` | 61356 | 20,246 | 1 | **P42**, 998 times. Bug 40. **P21, P29 and P31** follow: with its 33 lingering inserts counted as concurrent with their takedowns, nothing was broken |
| b67bba4 | `store` | 201311 | 21,680 | 16 | **P58.** 729 reads that need vectors failed or waited, as they must with the cache at zero. No other call did |
| b67bba4 | `store`, with the default vector cache | 148562 | 28,064 | 14 | held |
| b67bba4 | `strings` | 591423 | 24,719 | 22 | held |
| b67bba4 | `wide` | 643936 | 19,233 | 21 | held |
| b67bba4 | `balancer` | 47094 | 21,589 | 20 | held |
| b67bba4 | `auto` | 739539 | 24,344 | 18 | held |
| b67bba4 | `long-outage` | 131357 | 50,235 | 2 | held |
| b67bba4 | `calm` | 757918 | 27,750 | 1 | held |
| b67bba4 | `programs` | 673994 | 40,889 | 6 | **P35.** Under inserts, the Node SDK's iterator skipped 141 rows. [Bug 162](../bugs/bug-162-node-iterator-under-inserts.md) |
| b67bba4 | `storms` | 95072 | 20,370 | 50 | held |
| b67bba4 | `machines` | 506097 | 30,772 | 14 | held |

### The tester's own mixes

These lasted 90 to 150 s. They add these to [the check](../../test/promises/README.md):

- **Keepers** are pymilvus clients that each own a collection, and so know exactly what every read must return. They have fields with defaults, Float, Int8 and Int16. They write up to 9,000 rows at once with retry IDs,
  delete by keys and by filter, write between an iterator's pages, change the metric, drop and create again, and go on in restored copies.
- **Harsher faults.** Every node is paused or stopped at once, or killed again and again as it starts. Leaders are struck in turn, logs are emptied in turn, and a power cut spares only a majority of the logs.
  A second node fails during a replacement. Any of 14 steps is killed, or stalls across another fault. Processes can open no file, or their writes stop short.
- **Reads are judged against each other**: one snapshot has one version of a key, and a key never returns to a version that it has left. This also passed on the first 39 records of the unchanged check, and it caught a falsified read.

| Commit | Profile | Seed | Calls | Faults | Result |
|---|---|---|---|---|---|
| b67bba4 | `keepers` | 346210 | 14,290 | 15 | held, but for an iterator that failed within its limits, which the checker excuses (**P34**). New; see below |
| b67bba4 | `keepers-harsh` | 468371 | 14,576 | 18 | held |
| b67bba4 | `harsh` | 110749 | 23,211 | 15 | held |
| b67bba4 | `spares` | 373693 | 23,480 | 13 | held |
| b67bba4 | `keepers-harsh`, on S3, with its outages | 342528 | 16,184 | 12 | held |
| b67bba4 | `harsh`, with six sellers and eight plays | 295537 | 18,358 | 13 | held |
| b67bba4 | `keepers-harsh`, with every role in each process | 305086 | 24,804 | 13 | held |
| b67bba4 | `harsh`, with auto IDs, behind a balancer | 966694 | 22,947 | 14 | held |
| b67bba4 | `steps` | 683615 | 26,020 | 20 | held |
| b67bba4 | `steps`, with every role in each process | 367169 | 40,004 | 14 | held |
| b67bba4 | `keepers`, with tiny seals, storms and clock jumps | 664197 | 16,175 | 39 | held |
| b67bba4 | `limits` | 811906 | 22,347 | 29 | held |
| b67bba4 | `steps`, with 90,000 keys and a vector cache of 1 MiB | 258494 | 27,807 | 20 | held |
| b67bba4 | `harsh`, with backups and restores | 606136 | 21,802 | 14 | held |
| b67bba4 | `limits`, with every role in each process | 455539 | 20,698 | 1 | **P57**, by the tester's mistake: `lose-caches` emptied every log, since these machines have every role. No read was wrong |
| b67bba4 | `keepers-harsh`, with default seals | 441373 | 14,789 | 15 | held |
| b67bba4 | `bulk`, with the faults of `harsh` | 875693 | 18,962 | 13 | held |
| b67bba4 | `limits`, with every role in each process, and `crash-and-wipe` for `lose-caches` | 471255 | 33,616 | 24 | held |
| b67bba4 | `late-dated`, with real partitions, `harsh` faults and clock jumps | 557717 | 19,601 | 15 | **P42.** A held REST insert that had a send time undid a takedown, while clocks were set back. New; see below |
| b67bba4 | `steps`, on S3, with lost packets and no files | 970730 | 23,773 | 19 | held |
| b67bba4 | `spares`, with 12 stream and query nodes in zones, and `force-recover` | 615248 | 25,876 | 16 | held |
| b67bba4 | `late-dated`, with only clock jumps, and no REST plays | 486608 | 29,406 | 32 | held |
| b67bba4 | `keepers`, four on 2,000 keys, in storms | 145659 | 21,625 | 48 | **A fault of the check.** The keepers crashed on a batch larger than their range of keys. No promise was broken |
| b67bba4 | `limits`, with default seals and lost or damaged disks | 265771 | 23,892 | 27 | held |
| b67bba4 | `harsh`, with six sellers, clock jumps and outages of the store | 48096 | 27,437 | 16 | held |
| b67bba4 | `keepers-harsh`, after the logs' clocks were an hour behind | 549666 | 18,472 | 10 | held |
| b67bba4 | `harsh`, with near-duplicates of 768 dimensions and changes of metric | 759176 | 27,220 | 23 | held |
| b67bba4 | `spares`, with four sellers and no keeper | 123107 | 23,909 | 14 | held |
| b67bba4 | `keepers`, four on 2,000 keys, in storms | 310506 | 22,272 | 39 | held |
| b67bba4 | `operations`, with a keeper | 730790 | 21,499 | 12 | held |
| b67bba4 | `keepers`, with only outages of the store, index and meta nodes | 891910 | 18,518 | 12 | **P58.** Twice a pymilvus client could not connect, which looks like gRPC's backoff; see below |
| b67bba4 | `limits`, with six sellers and backups | 917061 | 26,069 | 34 | held |
| b67bba4 | `limits`, with auto IDs and four sellers | 362755 | 21,538 | 30 | held |
| b67bba4 | `steps`, with auto IDs and six sellers | 817714 | 31,025 | 21 | held |

### What broke

- **A dated REST insert undoes a takedown while the logs' clocks are set back** (P42, P62; `late-dated` 557717). The insert was held for 0.3 s, and its row was still there in the closing audit. A test with no other fault set the stream nodes' clocks back by 5 s, and ran twice with the same result.
  With the gateway's clock right, three of four inserts that were held for 0.3 or 0.45 s came back, and neither of two that were held for 1 s. The margin of 250 ms seems to be counted in the log's time, which then runs at half speed.
  With the gateway's clock set back too, all six came back. None did with no step, with a step forward, or with only the gateway set back.
- **Counts wait for a connection that is backing off** (P54; `back-to-back` 274267). A test dropped one query node's packets for about 2 s, and killed another 0.2 s after the first was ready. Bounded counts and queries then waited 1.2 to 1.3 s in five of seven tries, while searches were quick.
  They did not wait after a gap of 3 s, or with no cut. The times fit TCP's backoff on the connection for slow reads, which is not proved. It resembles [bug 183](../bugs/bug-183-read-is-hedged-only-once.md).
- **An iterator fails after its gateway is paused or cut off for a few seconds** (P34; `keepers` 346210), although no node restarted and it is within every listed limit. A test with a pause of 6 s failed twice in two tries, and passed with no pause and with the other gateway paused.
  No answer is wrong. The checker does not judge an iterator's failures, so other runs that held may have met this too.
- **`durability` 244806 and `keepers` 891910.** About 4 s after every node had been down for 12 s, a pymilvus client behind a relay failed to connect, within 14 ms. In that moment the same gateway served over 40 other calls.
  That looks like gRPC's backoff. The check excuses that only if the connection was refused, and a relay accepts it and hangs up. The check has not been changed.

### What these runs could not check

- No rule judged P45, P90 or P101. `tidewater reshard` does not exist, and P101 needs far more than these cores.
- A killed process loses no unsynced data, so P1 and P2 were not checked against a power cut.
- These were checked only in part: P10 (one shard only), P34 (its rows, and not its failures), P36, P37, P100 and P102 (small collections, for a short time), P51 (a limit of 5 minutes), P56 (the 90th percentile), P63 (no evening out),
  P68 (no full disk), P91 (only SeaweedFS), P93 (never with `--accept-data-loss`) and P97 (no alerts).
- The Node and Go SDKs only iterated, so P41, P42 and P44 were checked for pymilvus, REST and plain gRPC alone. No request was held for more than a few seconds, except by a fault.

The three new bugs are [220](../bugs/bug-220-send-time-after-clocks-are-set-back.md), 240 and 213, in that order.

## After the testers' finds were fixed

These are the profiles nearest to [those fixes](testers.md), for 90 s each, on fresh seeds and beside other work. The developers ran them. The other profiles were not run again, so the results in the list of promises are still those of c40d27d.

| Commit | Profile | Seed | Calls | Faults | Result |
|---|---|---|---|---|---|
| 4c02c62 | `auto` | 281294 | 23,746 | 19 | held |
| 4c02c62 | `balancer` | 735125 | 23,493 | 19 | held |
| 4c02c62 | `balancer-auto` | 850580 | 23,815 | 22 | held |
| 4c02c62 | `callers` | 433896 | 22,313 | 26 | held |
| 4c02c62 | `catalog` | 90419 | 25,065 | 17 | held |
| 4c02c62 | `clocks` | 667398 | 19,889 | 5 | held |
| 4c02c62 | `damage` | 811572 | 23,641 | 23 | held |
| 4c02c62 | `keepers` | 560092 | 13,124 | 19 | held |
| 4c02c62 | `late` | 502169 | 20,312 | 1 | **P42**, 1,102 times, each with a held REST insert that had no send time. Bug 40. **P21, P29 and P31** broke too, as they have with it before; this record was not judged again without those inserts |
| 4c02c62 | `late-dated` | 562884 | 18,386 | 22 | held |
| 4c02c62 | `operations` | 459646 | 21,587 | 13 | held |
| 4c02c62 | `programs` | 231893 | 24,117 | 22 | **P35**, as with bug 162. **The drill that builds the program could not run**, because this binary did not name its commit |
| 4c02c62 | `retries` | 422071 | 20,695 | 19 | held |
| 4c02c62 | `storms` | 644059 | 22,884 | 45 | held |
| 4c02c62 | `takedowns` | 45663 | 29,111 | 26 | held |
| 8646de7 | `late-dated` | 569278 | 19,029 | 21 | held |
| 8646de7 | `balancer` | 282715 | 23,264 | 21 | held |
| 8646de7 | `retries` | 86125 | 21,467 | 21 | held |
| 8646de7 | `takedowns` | 374652 | 28,933 | 23 | held |
| 8646de7 | `operations` | 62388 | 21,214 | 14 | held |
| 8646de7 | `strings` | 604967 | 24,072 | 23 | held |
| 8646de7 | `catalog` | 984285 | 26,732 | 15 | held |
| 8646de7 | `keepers` | 50214 | 13,708 | 19 | held |

## With bans, compare-and-set and the order of ties

An independent review added P103 to P123 and the three `bans` profiles. These are all of its runs, of 90 s each on fresh seeds.
Two or three ran at once on four cores that other tests shared, so many could not judge their times, and count as failed. None broke a limit on time that it could judge.
The runs before `steps` had no `nft`, and so dropped no real packets. The rule for P112 came after the first two.

| Commit | Profile | Seed | Calls | Faults | Result |
|---|---|---|---|---|---|
| a5864c4 | `takedowns` | 179014 | 31,150 | 26 | held |
| a5864c4 | `operations` | 718401 | 19,930 | 9 | held |
| a5864c4 | `retries` | 444076 | 17,873 | 20 | No wrong answer. **Times not judged** in 11 faults: the p99 was 0.27 s with no fault |
| a5864c4 | `bans` | 32120 | 20,040 | 18 | **P58** (46), **P105** (12) and **P107** (760), from errors in the new checker |
| a5864c4 | `keepers` | 988181 | 13,279 | 26 | held |
| a5864c4 | `bans-operations` | 286 | 27,286 | 11 | **A client crashed**, from the shared connection |
| a5864c4 | `twins` | 434794 | 18,204 | 23 | held |
| a5864c4 | `bans` | 13164 | 25,394 | 19 | **P58** (3), from the shared connection |
| 83961d9 | `storms` | 18780 | 18,381 | 44 | No wrong answer. **Times not judged** in 2 faults: the p99 was 0.29 s with no fault |
| 83961d9 | `bans-harsh` | 1216 | 23,071 | 15 | **P105** (1): [bug 303](../bugs/bug-303-banned-keys-of-a-partly-applied-call.md), since fixed |
| 83961d9 | `erasure` | 16079 | 44,006 | 30 | held |
| 83961d9 | `catalog` | 664 | 17,826 | 16 | No wrong answer. **Times not judged** in 7 faults: the p99 was 0.37 s with no fault |
| 83961d9 | `steps` | 6601 | 13,437 | 12 | held |
| 83961d9 | `late-dated` | 4989 | 18,513 | 19 | held |
| 83961d9 | `wide` | 13159 | 16,133 | 18 | held |
| 78bd0ca | `bans-harsh` | 26399 | 23,288 | 11 | held |
| 78bd0ca | `bans` | 16384 | 27,686 | 18 | held |
| 78bd0ca | `bans-operations` | 190 | 25,370 | 13 | No wrong answer. **Times not judged** in 3 faults: the p99 was 0.79 s with no fault |
| 78bd0ca | `metrics` | 5861 | 17,169 | 23 | No wrong answer. **Times not judged** in 5 faults: the p99 was 0.83 s with no fault |
| 78bd0ca | `auto` | 24342 | 19,866 | 15 | held |
| 78bd0ca | `harsh` | 30867 | 18,150 | 9 | held |
| 78bd0ca | `durability` | 31965 | 42,581 | 16 | No wrong answer. **Times not judged** in 9 faults: the p99 was 0.39 s with no fault |
| 78bd0ca | `damage` | 15519 | 29,202 | 17 | No wrong answer. **Times not judged** in 12 faults: the p99 was 0.50 s with no fault |
| 78bd0ca | `balancer` | 11393 | 15,559 | 18 | No wrong answer. **Times not judged** in 1 fault: the p99 was 0.22 s with no fault |
| 78bd0ca | `machines` | 25562 | 24,378 | 10 | No wrong answer. **Times not judged** in 6 faults: the p99 was 1.16 s with no fault |
| 78bd0ca | `callers` | 20410 | 23,828 | 21 | held |
| 78bd0ca | `security` | 15953 | 26,650 | 17 | held |
| 78bd0ca | `bulk` | 23616 | 15,991 | 22 | No wrong answer. **Times not judged** in 15 faults: the p99 was 0.49 s with no fault |
| e105694 | `bans-operations` | 18149 | 18,008 | 6 | No wrong answer. **Times not judged** in 2 faults: the p99 was 0.35 s with no fault |
| c3451cb | `takedowns` | 31788 | 37,954 | 22 | held |
| c3451cb | `keepers-harsh` | 26828 | 11,621 | 16 | held |
| c3451cb | `clocks` | 31011 | 18,370 | 5 | held |
| c3451cb | `programs` | 28399 | 20,894 | 21 | No wrong answer. **The drills of iterators and builds could not run**, because the check had been copied out of the repository |
| c3451cb | `bans` | 7003 | 21,610 | 15 | No wrong answer. **Times not judged** in 6 faults: the p99 was 0.44 s with no fault |
| c3451cb | `retries` | 32052 | 18,347 | 18 | held |
| c3451cb | `network` | 2784 | 19,675 | 18 | held |
| c3451cb | `s3` | 345 | 21,978 | 14 | **P58 vectors** (1,717), as always with the vector cache at zero. **Times not judged** in 2 faults: the p99 was 0.38 s with no fault |

These were not run: `calm`, `strings`, `auto-strings`, `store`, `zones`, `slow`, `late`, `back-to-back`, `slow-bulk`, `busy`, `balancer-auto`, `long-no-meta`, `long-outage`, `loads`, `spares`, `limits`, `timing`.
Since `late` is among them, and the runs are of several commits, the list of promises keeps its earlier results for P1 to P102.

The new checks began with four errors of their own. They took a lifted ban in a lookup for one in force, which the guide had not explained. They wanted code 1100 for an unknown outcome, which has code 5.
They counted a refusal for a ban or a failed condition as a failure to serve during an outage. And two threads shared a REST connection.
Each of the seven new ways to falsify a record was caught.

## 45ee9b7 to ba344f5, with edits, aliases, partitions and stateless gateways

An independent review added P124 to P140, and the shops that check them. Each run had 90 s of faults, except the first of `shops`, which had 60.
It had two cores of a busy machine, often shared with builds and tests. The nodes' folders were in memory, where the logs still use direct writes.
Of 36 runs, 22 held, 11 gave no wrong answer but could not be judged on time, and 3 failed. A * marks a build just before that commit's last rebase.

| Commit | Profile | Seed | Calls | Faults | Result |
|---|---|---|---|---|---|
| 45ee9b7 | `damage` | 733051 | 24,065 | 21 | held |
| 45ee9b7 | `durability` | 71080 | 32,473 | 16 | held |
| 45ee9b7 | `stateless-bans-operations` | 164380 | 21,366 | 14 | held |
| 45ee9b7 | `stateless-catalog` | 270314 | 11,305 | 4 | **P58** (79), **P58 vectors** (1); see below |
| 45ee9b7 | `stateless-retries` | 420577 | 11,973 | 14 | No wrong answer. **Times not judged** in 7 faults: the p99 was 2.68 s with no fault |
| 45ee9b7 | `takedowns` | 153372 | 34,416 | 23 | **P66** (1), **a drill or client did not finish**; see below |
| 45ee9b7 | `shops` | 817873 | 11,501 | 10 | **P121 reply** (89); see below. **Times not judged** in 6 faults: the p99 was 0.38 s with no fault |
| 46a07b2 | `edits` | 739968 | 13,095 | 16 | No wrong answer. **Times not judged** in 7 faults: the p99 was 0.38 s with no fault |
| 46a07b2 | `stateless-shops` | 821694 | 13,216 | 15 | No wrong answer. **Times not judged** in 6 faults: the p99 was 1.11 s with no fault |
| 46a07b2 | `query-disks` | 789382 | 14,793 | 17 | No wrong answer. **Times not judged** in 11 faults: the p99 was 0.39 s with no fault |
| 46a07b2 | `shops-harsh` | 743918 | 11,588 | 9 | held, but none of its faults has a limit on time |
| 46a07b2 | `idle` | 338054 | 14,743 | 16 | No wrong answer. **Times not judged** in 12 faults: the p99 was 0.42 s with no fault |
| 46a07b2 | `stateless-edits` | 119720 | 11,559 | 15 | No wrong answer. **Times not judged** in 5 faults: the p99 was 1.39 s with no fault |
| b7a65b7* | `callers` | 144755 | 29,979 | 23 | held |
| b7a65b7* | `bans-harsh` | 667458 | 19,649 | 13 | held, but none of its faults has a limit on time |
| b7a65b7 | `takedowns` | 470881 | 30,430 | 27 | held |
| b7a65b7 | `stateless-storms` | 508162 | 19,937 | 49 | held |
| b7a65b7 | `stateless-catalog` | 561251 | 18,903 | 19 | No wrong answer. **Times not judged** in 2 faults: the p99 was 0.37 s with no fault |
| b7a65b7 | `erasure` | 455566 | 44,732 | 33 | held |
| b7a65b7 | `stateless-balancer` | 700137 | 17,050 | 16 | No wrong answer. **Times not judged** in 10 faults: the p99 was 0.29 s with no fault |
| b7a65b7 | `retries` | 309295 | 21,682 | 21 | held |
| b7a65b7 | `limits` | 336373 | 16,229 | 20 | held, but none of its faults has a limit on time |
| b7a65b7 | `stateless-idle` | 906528 | 15,291 | 22 | held |
| b7a65b7 | `stateless-balancer-auto` | 11652 | 16,051 | 23 | held |
| b7a65b7 | `late-dated` | 387026 | 17,134 | 18 | No wrong answer. **Times not judged** in 11 faults: the p99 was 0.28 s with no fault |
| 37ee08a | `shops` | 828370 | 17,407 | 15 | held |
| 37ee08a | `stateless-retries` | 704939 | 18,165 | 17 | No wrong answer. **Times not judged** in 11 faults: the p99 was 0.49 s with no fault |
| 37ee08a | `stateless-edits` | 231472 | 14,634 | 19 | held |
| 37ee08a | `query-disks` | 480459 | 18,694 | 20 | held |
| 37ee08a | `bans` | 568478 | 20,361 | 15 | No wrong answer. **Times not judged** in 5 faults: the p99 was 0.38 s with no fault |
| 37ee08a | `stateless-shops` | 288263 | 16,950 | 21 | held |
| ba344f5 | `harsh` | 857950 | 19,352 | 12 | held, but none of its faults has a limit on time |
| ba344f5 | `stateless-timing` | 24696 | 14,720 | 15 | held |
| ba344f5 | `edits` | 261574 | 14,743 | 21 | held |
| ba344f5 | `stateless-bans-operations` | 475547 | 24,463 | 12 | held |
| ba344f5 | `shops-harsh` | 386208 | 15,423 | 11 | held, but none of its faults has a limit on time |

- **`takedowns` 153372** broke P66, which is [bug 327](../bugs/bug-327-idle-collection-keeps-a-gateway-ready.md), since fixed. Its drill `resent_removals` also stopped, because a new REST drop with a send time was refused as possibly older than its collection.
  Probes at one gateway had taken 0.27 s half a second before, so the guard for paused gateways is the likely cause. That is not proven, and the guide lists that refusal only for calls with no send time.
- **`stateless-catalog` 270314** broke P58: calls took up to 8 s or failed while the index nodes were dead, and for 45 s afterwards. Probes had already taken over a second before the first fault,
  and another run was starting on the same cores. Saturation is the likely cause, but is not proven. The later run does not cancel this one. It was [explained later](starved-stateless-cluster.md).
- **`shops` 817873** failed by an error in the new rule, which expected an edit with a losing version to list its rows. Those replies are now judged only for deleted keys.

`run corrupt` falsified `stateless-shops` 821694 in 30 ways, and each was caught. P137 to P140 have no rules of their own: they are judged by all the others, once a metric shows that the mechanism was in use.
This check cannot lose unsynced data, so the fault scenarios `log-power-cuts` and `query-power-cuts` were run once at 37ee08a, and passed (seed 11242507765068902307).

Two things were safe but surprising. In the early runs, every append that pymilvus resent without a retry ID ended as `outcome unknown`.
And a search iterator that spans a switch of its alias fails with "dropped and created again".

The profiles that are not in the table were not run. Since `late` is among them, the list of promises keeps its earlier results up to P120. Its new results count only the runs that held.

## Changes of definition, after 9c5d3a5

The markets were meant to find bug 401 unaided. REST upserts never showed it, because 9c5d3a5 seems to read the catalog again for a row with an unknown member.
What showed it was a delete by the newest field, through a gateway that wakes before it can reach the store. It has done so once, so the check is not yet reliable, and CI does not run it.
These are all the runs. The load changed between them, and all shared the machine. All 19 falsified replies in the record of seed 13 were caught.

| Build | Profile and seeds | Result |
|---|---|---|
| 9c5d3a5 | `markets-isolated` 11, 15, 17; `definitions` 19, 21, 23; `stateless-definitions` 20, 22 | Held, and so missed bug 401 |
| 9c5d3a5 | `markets-isolated` 13 | A change that overlapped another was refused. The checker now excuses that |
| 9c5d3a5 | `stateless-markets-isolated` 18 | Too slow to judge |
| 9c5d3a5 | `stateless-definitions` 24 | P236 broken: bug 401 |
| First fix of 401 | `markets-isolated` 12, 16 | P232 broken: bug 541 |
| First fix of 401 | `stateless-markets-isolated` 14 | Three refusals, as with seed 13 |
| 6e8dda3c | 14 older profiles, by an independent test of the core | 11 held. `shops` showed banned rows at a switch, probably bug 402. `takedowns` broke P52 once (1.60 s) and lost a drill. `machines` could not start |
| d8b59a94 | `stateless-definitions` 6 | Held |
| d8b59a94 | `definitions` 6 | P23 broken once, by a Bounded snapshot over a second old, at a load average of 340. Not explained further |
| 9c5d3a5 | `definitions` 1, 2, 3, 1, 2, once a field was added whenever a gateway fell silent | P236 broken in all five: bug 401. Before, the one thread that made changes was stuck in a flush during each pause |
| 8374d643 | `definitions` 11, 13; `stateless-definitions` 12, 14 | Held |
| 49bffbee | 11 older profiles, by an independent test of the core | Nine held. `stateless-shops` and `stateless-markets-isolated` gave no wrong answer, but were too slow to judge |
| 3b85837d | `definitions` 11; `stateless-definitions` 11 | P76 broken 8 times and once, and so P137. Deletes in a partition were refused by the fixes of bugs 489 and 752. No answer was wrong |
