# Probing less on text embeddings

## The problem

On the benchmark's usual rows a search that asks for 0.95 gets 0.965. On rows with [the spectrum of text](real-spectrum.md) it got 0.991 from 411 cells, where a fixed nprobe gives 0.965 from 178. Two rules caused that.

- A class whose centroid distances are flat always had the small budget of a rare class, [to protect keyword queries](stopping-rule.md#calibration). On text, flat classes are common.
- The first round was sized to be the last for 94% of searches. That suits a first round of 80 cells. One of 400 wastes far more on the easy searches than further rounds would cost.

## How we measured

A throwaway replay ran the production calibrator and first route over recorded distances, for 150,000 searches and six seeds, and added 0.003 of misses for the codes. One search in fifty was of a rare kind.
The real sets are embeddings of PyPI package summaries: 718,000 by WordLlama and 147,000 by all-MiniLM-L6-v2. Keywords are one to three words of a summary. Unrelated queries are ten words of a software licence. A vague query is the mean of two others.

Each cell gives the common kind's cells, further rounds and recall after the first 20,000 searches, and then the rare kind's recall.

| Variant | Text recipe; vague | WordLlama; keywords | MiniLM; keywords |
|---|---|---|---|
| Before | 422, 0.11, 0.989; 0.989 | 828, 0.19, 0.986; 0.983 | 151, 0.16, 0.975; 0.973 |
| More second rounds where the first is large | 345, 0.23, 0.985; 0.989 | 687, 0.36, 0.980; 0.975 | 155, 0.22, 0.976; 0.974 |
| Common flat classes get 65% of the misses allowed, not 45% | 324, 0.09, 0.983; 0.986 | 767, 0.15, 0.985; 0.981 | 142, 0.15, 0.974; 0.970 |
| They get the usual 85% | 268, 0.09, 0.978; 0.983 | | |
| **That, and more second rounds** | 246, 0.14, 0.977; 0.981 | 530, 0.31, 0.973; 0.966 | 131, 0.18, 0.971; 0.965 |

With both changes, each rare kind averaged at least 0.974 over its first hundred, and at least 0.963 later in the worst seed. Unrelated queries on WordLlama had 0.969. The usual rows went from 73 cells to 75, at 0.966.
So the rule for flat classes is gone. A flat class that is rare still has the small budget, and so do [outliers](../bugs/bug-305-recall-of-a-rare-kind-of-vector.md).

The cost is slack: keywords have 0.015 to spare, where they had 0.02 to 0.03. More searches of hard data also take a second round trip.

## What did not help

- **A lower least correction.** The commonest class sat at the floor of 0.2, with a true ratio of 0.04, so we were sure that this was the cause. A floor of 0.05 gave 419 cells in place of 422, because the first round is set by the harder classes.
- **A steeper taper** of the first round, with a power of 12, gave 468.
- **Second rounds for up to half of the searches** saved a further 5% of the cells, for a third more rounds.

## What is left

Easy searches of text still get a first round that is made for hard ones, and reach 0.99. Only a query node could stop them sooner without another round.

## A higher limit on the first round

`recallbench` later showed why. The taper suits distances that rise as steeply as the benchmark's, so most routes of text reached their limit of twice the nprobe, and easy and hard queries got the same.
These are replays of the text recipe, at 400,000 × 384, after [bug 332](../bugs/bug-332-recall-of-broad-categories.md).

| Variant | Cells | Further rounds | Worst sort |
|---|--:|--:|--:|
| A limit of 2 | 216 to 221 | 0.16 | 0.973 |
| That, with a steeper taper | 191 to 210 | 0.17 to 0.20 | 0.967 to 0.972 |
| A limit of 3 | 200 | 0.10 | 0.970 |
| **A limit of 4** | 194 | 0.09 | 0.970 |
| A limit of 8 | 193 | 0.08 | 0.972 |

The least correction also went from 0.2 to 0.14, so that the easiest class may stop where it did before that bug's fix. With the real router on 600,000 such rows, four calibrators probed 296 to 360 cells before, and 270 to 338 after, with 2.5 and 2.25 calls a search.
The worst sort on the benchmark's rows kept 0.958, and had 0.959 on a new seed. On uneven rows it had 0.956. Real embeddings were not tried again.
