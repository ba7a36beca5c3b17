# Runs of the promise check

[The promise check](../test/promises/README.md) judges what clients saw against [the promises](../docs/promises.md). This file
records every run, failures included. Add each new run, and do not repeat one in order to get a pass. Bugs are named by their
numbers in journal/bugs.md.

A seed fixes the rows and the kinds of fault, but not the timing, so a failure may not repeat:

    make promises PROFILE=slow SEED=579827 SECONDS=90

The 45 runs of the independent review at 624ed7e are summarised in the last column of the promises.

## 624ed7e, before the fixes

Every profile ran once, for 90 s, on a random seed. `timing`, `zones`, `slow`, `slow-bulk` and `busy` had three cores, and the others
two, with the nodes' folders in memory. The last two runs were made to try out `suite.py`. Of 30 runs, 22 kept every promise.
`run corrupt` falsified the record of `catalog` 218800 in 23 ways, and the checker caught all of them.

| Commit | Profile | Seed | Calls | Faults | Result |
|---|---|---|---|---|---|
| 624ed7e | `auto` | 334553 | 22,063 | 23 | **P58.** 24 inserts were refused while the store was down. [Bug 122](bug-122-auto-ids-without-the-store.md), new. **Times not judged**; see below |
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
| 624ed7e | `long-no-meta` | 615708 | 43,181 | 2 | **P42.** A held pymilvus insert undid a takedown, 3 s after another held one. Bug 28. **P58.** 534 calls timed out or waited. [Bug 123](bug-123-long-outage-of-meta-nodes.md), new |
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
  That has since been [fixed](review-of-progress.md).
- **`bulk` 934386, P66.** While a stream node's packets were dropped, one client's connection to gateway-1 stalled, and ten other clients
  were served by the same gateway. The check drops packets by local port number, and two connections can share an ephemeral port, which is the
  likely cause. The check has not been changed.
- **Times not judged.** In `auto` 334553 the slow probes all went to one gateway, in the two seconds after its packets had been dropped, which
  suggests the client's TCP backoff. In `bulk` and `s3`, probes through both gateways stalled for a second or two. Two cores may be too few for
  those profiles, and `bulk` has the large deletes of bugs 53 and 54. Neither cause was confirmed.
- **A lead.** In `bulk` 934386, meta-3 took 23 s to rejoin after a kill, and logged "etcd did not become a voter" nine times. That is within the
  90 s that the check allows.
- `long-outage` and `clocks` held on these seeds, though bugs 56 and 30 were open. One run that holds does not show that a bug is gone.
