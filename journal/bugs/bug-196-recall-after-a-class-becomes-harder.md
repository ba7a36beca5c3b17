# Bug 196: recall stays low for thousands of searches after a settled class becomes harder

State: tried and failed

Found by: the independent [review of the search path](../reviews/review-of-the-search-path.md).

## How it showed

[A review of the search path](../reviews/review-of-the-search-path.md#what-is-left) found it in the calibrator's model. It has not been shown on a cluster. A class of searches settles over 500,000 searches,
and then misses some multiple of what it did. The target is 0.95, and each row covers five seeds.

| Real misses, as a multiple of the prediction | Recall of the next 4,000 searches | Back at 0.95 after |
|---|---|---|
| From 0.5 to 4 | 0.67 to 0.82 | 4,000 to 8,000 searches |
| From 1 to 4 | 0.84 to 0.85 | 8,000 to 24,000 |
| From 1 to 2 | 0.92 to 0.93 | More than 40,000 |

## Cause

A settled class is sampled once in 800 searches, or every 2 s, and one sample says little. The test for a change counts only the misses beyond twice the budget,
so a smaller change is learned only as the last 1,024 samples are replaced.

## Fix

None is in place. A search with `recall: 1` is exact, and is not affected.

Commit a520ed4 tried one, and was reverted. Its test for a change counted the misses beyond 1.15 times the budget, with a threshold of 12 typical misses instead of 8. Bad samples brought
extra ones, up to one in 50 searches. When the test fired, the correction was set from the recent samples, and the class planned to miss a third as much until it had made up for its misses.
With no limit on samples, the model's recall over the 20,000 searches after a change from 1 to 4 rose from 0.870 to 0.967. Over the first 4,000 it was still 0.917.

Two earlier designs were dropped. One added the extra samples to the correction, and a target of 0.99 got 0.9897. The other raised the correction too little after a sharp change.

## Review

An independent review compared a520ed4 with its parent in the same model, to which it added the gateway's queue and limit for samples, a harder class with one search in 41, and
misses that more cells do not cure, such as rows that no route reaches. Each row covers 30 seeds, with the mean recall or the median of the cells probed. Nothing was run on a cluster.

| Case | Figure | Without a520ed4 | With it |
|---|---|---|---|
| For 2 s, at 1,000 searches a second, 30% of the neighbours cannot be found | Cells, meanwhile | 131 | 21,376 of 40,000 |
| | Cells, over the next 40,000 searches | 134 | 3,347 |
| | Cells, over the 100,000 after those | 132 | 1,015 |
| For 5 s, 8% cannot be found | Cells, meanwhile | 128 | 14,416 |
| Nothing changes, at one search a second, and the misses fall on 30% of the searches | Cells | 92 | 162 |
| At 5,000 searches and 25 samples a second, the common class goes from 1 to 2 and the rare one from 1 to 6 | Recall of the common class, 20 to 80 thousand searches later | 0.935 | 0.973 |
| | Recall of the rare class, then | 0.948 | 0.907 |
| From 0.5 to 8, with a limit of 1 and two samples a second | Recall, 4 to 20 thousand searches later | 0.813 | 0.779 |

So the attempt turned a brief loss of recall into a hundredfold load that faded over minutes. It also lowered recall where samples are scarce, and did not close the bug.

Without it, the effort still rises as far if such misses last: 20 s of the first case led to 34,000 cells. Sampling once in 800 searches is all that keeps a short episode from doing so.
A further attempt should bound how fast the effort can rise, and be measured on a cluster under overload.

The review also saw a dip that is older than a520ed4. With exactly every 41st search in the harder class and 200 samples a second, a new kind's common class had a recall of 0.940
from its 500th search to its 2,500th. With the same mix in random order it had 0.953 or more, at 50 to 500 samples a second. The likely cause is that the harder class's second rounds
reset `kind.sufficed`, so samples from a first round that is still too large are trusted. Never trusting them gave 0.977, but cost about a third more cells, so nothing was changed.

## Tests

`TestRecallHoldsWhileAClassBecomesHarder` is expected to fail, with a recall of 0.890 over 20,000 searches. `TestAClassThatBecomesHarderForgetsItsSamples` shows the recovery.
`TestABriefLossOfRecallDoesNotMultiplyTheEffort` fails with the reverted attempt.

## Cost

None.
