# An independent review of the short codes, the order of ties and compaction's budget

The reviewer wrote none of these changes, and compared them with ef1d3e8. The machine was overloaded throughout, so no speed was judged.
[The promise check](../testing/promise-checks.md) ran alongside.

## Short codes

A sweep searched 24 of 120 cells of 30,000 rows, and counted only what the codes lost within those cells. Its 1,260 cases of 100 queries were every combination of these:

- 2, 32, 128 and 768 dimensions, under L2, IP and COSINE.
- Fifteen kinds of row: isotropic; two power laws; low rank, with little noise or much; a drift; a minority in another subspace; rare attributes; scaled by 1e15 or 1e-17; two common offsets; uneven norms; near-duplicates; and sparse.
- Seven kinds of query: like the rows at k = 1, 10 and 100; a row's own vector; noise; and along only the weak or only the strong coordinates.

The baseline was 726f238. With principal axes, 61 cases fell below 0.965, and the worst to 0.39. The old codes had 0.978 or more in each of those.
On a real cluster with default settings, queries for rows with a rare attribute had a recall of 0.86 to 0.93, against 0.97. That is [bug 299](../bugs/bug-299-principal-axes-lose-recall.md), and the axes were taken out.
The author's test had used noise as its unlike query. Noise mostly passes, because the strong axes still decide its neighbours.

Afterwards no case was below 0.965, and the cluster's recall matched that of ef1d3e8 in six runs of each. Scores were within 1% throughout.
The sweep flagged a few at 2 dimensions in both builds, but it was comparing one minus a cosine that is nearly 1, which is not the score.

One run after the fix still showed 0.93. The first guess was that it had begun before compaction ended, but searching straight after a flush gave 0.96 or more.
It had asked easy queries first. Mixing the two kinds showed a lasting loss that ef1d3e8 has too, which is [bug 305](../bugs/bug-305-recall-of-a-rare-kind-of-vector.md) and is open.

## Ties and pages

Six pages of ten were compared with an exact search for 60, on three query nodes. The trials covered three metrics, with and without a filter, and had deleted and unsealed rows among the copies.

| Rows | ef1d3e8 | a5864c4 |
|---|---|---|
| 1,500 copies, at 2, 128 and 768 dimensions | Often over 30 of the 60 rows were repeats | None was repeated or missed |
| 25 or 100 copies, where the pages run on to other rows | | At most one was repeated, and two missed |
| Vectors of 16 zeros and ones | | Up to four were repeated, and six missed, in the cases that were printed |

`page_retain_order` always matched the exact search. The last two rows are the lost recall that the manual describes.
Under COSINE, two different vectors near the query can round to one score, and the nearer then comes first whatever its key. That is the better order, so the manual was corrected.

## Compaction's budget

Reading 718eeb6 gave four faults. Three tests in `starvation_test.go` showed the first two, and the author fixed all four.

1. The budget followed the rate of inserts, so slowing those starved the compaction that they waited for.
2. Erasure was charged to the routine budget without limit. A collection then doubled with no split, and a damaged file was not repaired.
3. A new coordinator that was just over the limit on debt cut inserts to the minimum.
4. The throttle forgave all but 2 s of a burst, so many large callers passed at any rate.

Then a real cluster of 768 dimensions was loaded while its compactions were held up for 50 s. Deletes by key, deletes by filter and bans never failed, and took at most 0.38 s.
No held insert undid a delete. The limit lifted by itself in the first trial; the second ended before it had. But new listings were refused behind the loaders, which is [bug 304](../bugs/bug-304-a-load-shuts-out-new-listings.md).
The `erasure` profile kept its deadline under faults.

## Old tests

Of 334 tests in these packages and the gateway, 125 changed under the same name. A script listed those whose numbers, comparisons or assertions differed. Those were read, with the ones that were renamed or deleted.

| Test | Finding |
|---|---|
| `TestWideRowsTakeAnEighthOfTheirOriginals` | **Looser.** Its limit rose from 384 bytes to 400, because a row's codes grew from 348 to 394. The changelog states that cost |
| `TestSealsWaitForACompactionThatTheyHaveOutrun` | Deleted with the behaviour. The bound on what a region gains during its compaction is now soft: it can still grow by 2 MiB a second |
| `TestErasureKeepsItsDeadlineAtTheDebtLimit` | As strict after its rewrite. It fails if erasure loses its own budget |
| `TestBoundsFromHalfTheSignsFailAsOftenAsClaimed` | Its replacement has the same cases and limits, and goes through the real searcher |
| `TestAHeadStart` | Two cases went with the mechanism. Those on answers, takedowns and slots remain |
| `TestAStalledShardOfARelativeHoldsBackOnlyItsOwnPosition` | Deleted with the code that it tested |
| The others | As strict |
