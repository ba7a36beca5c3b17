# Bug 196: recall stays low for thousands of searches after a settled class becomes harder

State: fixed

Found by: the independent [review of the search path](../reviews/review-of-the-search-path.md).

## How it showed

[A review of the search path](../reviews/review-of-the-search-path.md#what-is-left) found it in the calibrator's model. A class of searches settles over 500,000 searches,
and then misses some multiple of what it did. The target is 0.95, and each row covers five seeds.

| Real misses, as a multiple of the prediction | Recall of the next 4,000 searches | Back at 0.95 after |
|---|---|---|
| From 0.5 to 4 | 0.67 to 0.82 | 4,000 to 8,000 searches |
| From 1 to 4 | 0.84 to 0.85 | 8,000 to 24,000 |
| From 1 to 2 | 0.92 to 0.93 | More than 40,000 |

It was then shown on a real cluster, before the calibrator was changed. A collection of 100,000 × 64 answered 80,000 searches drawn from the easier half of 1,500
queries, and the traffic then turned to the hardest quarter. The next 5,000 searches had a recall of 0.837, and the 15,000 after them 0.932.

## Cause

A settled class is sampled once in 800 searches, or every 2 s, and one sample says little. The test for a change counts only the misses beyond twice the budget,
so a smaller change is learned only as the last 1,024 samples are replaced.

## Fix

1. Each class has a CUSUM test of the likelihood that its misses have doubled. Each bad sample shortens the gap to the next, so a suspicion is settled within a few searches.
   The pooled samples of a kind have the same test, and shorten the gap for all its classes. A suspect class has priority in the sampler's queue.
2. When the test fires, the class keeps only the samples taken since the likeliest moment of the change, and is sampled as a new class is.
   For about 30,000 searches it has a smaller budget, which makes up for the misses before the alarm.
3. Meanwhile its correction may reach 6 at once, and then only double every 10 s. The first attempt, below, lacked this limit.
4. A second CUSUM test notices a fall in the misses, so that the extra cells end soon after their cause.
5. A class whose correction is above 6 has the budget of a rare class.

On the cluster above, two runs had 0.957 over the first 5,000 searches and 0.975 to 0.976 over the next 15,000. The figures below are from the model, at 1,000 searches
a second, as the mean of 16 seeds with the worst in brackets.

| Case | Figure | Before | After |
|---|---|---|---|
| From 0.5 to 4 | Recall of the next 4,000 searches | 0.702 (0.669) | 0.922 (0.784) |
| | Of the next 20,000 | 0.894 (0.877) | 0.962 (0.939) |
| From 1 to 4 | Of the next 20,000 | 0.892 (0.859) | 0.969 (0.952) |
| From 1 to 2 | Of the next 20,000; of the 40,000 after | 0.925; 0.929 | 0.947 (0.916); 0.963 (0.948) |
| From 1 to 1.5 | The same | 0.943; 0.945 | 0.948 (0.937); 0.953 (0.940) |
| From 0.5 to 4, with at most one search in 500 sampled | The same | 0.877; 0.944 | 0.970 (0.959); 0.980 |
| At most one in 200; a common class goes from 1 to 2, and a rare one from 1 to 6 | Recall of each, 20 to 80 thousand searches later | 0.929; 0.948 | 0.973 (0.937); 0.972 (0.942) |
| For 2 s, 30% of the neighbours cannot be found | Cells meanwhile; over the next 40,000; over 100,000 more | 132; 133; 132 | 493; 215; 135 |
| The same for 20 s | The same | all; all; 1,383 | 854; 231; 134 |

**Some lag remains in any design that samples.** A settled class sees its first sample of a change up to 800 searches or 2 s later. A doubling of the misses takes about
40 samples to tell from chance. The recall is owed as an average, and the smaller budget repays it afterwards.

One run looked for a feedback under overload. Three cores were offered 1,500 searches a second, then 9,000 for 15 s, then 1,500 again. The cells probed were 80, 101 and 102, while the collection
grew from about 400,000 rows to 650,000, and the last window passed. The measured recall stayed above 0.96, so that run did not exercise the limit on the correction.

Two things that were tried on the way:

- Applying the limit from a class's 24th sample seemed to starve a new class that the rule misjudges. It now starts at the 128th. The real cause was older, though: such a class
  missed its target on more than a tenth of seeds, since its penalty steers the misses to exactly the budget. Point 5 raised the worst of 200 seeds from 0.936 to 0.964.
- With every eleventh search in a harder class, the common class now probes 83 cells over its first 50,000 searches, against 74. We blamed false alarms, wrongly.
  This seems to be the dip that the review below describes, now corrected: the mean recall went from 0.954 to the 0.962 that the budget aims at.

## The first attempt

Commit a520ed4 tried a fix, and was reverted. Its test for a change counted the misses beyond 1.15 times the budget, with a threshold of 12 typical misses instead of 8. Bad samples brought
extra ones, up to one in 50 searches. When the test fired, the correction was set from the recent samples, and the class planned to miss a third as much until it had made up for its misses.
With no limit on samples, the model's recall over the 20,000 searches after a change from 1 to 4 rose from 0.870 to 0.967. Over the first 4,000 it was still 0.917.

Two earlier designs were dropped. One added the extra samples to the correction, and a target of 0.99 got 0.9897. The other raised the correction too little after a sharp change.

## Review of the first attempt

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

`TestRecallHoldsWhenTrafficTurnsToHarderQueries`, in test/model, is the run on a cluster. `TestRecallHoldsWhileAClassBecomesHarder` and the tests in
internal/index/recall/change_test.go use the model. `TestABriefLossOfRecallDoesNotMultiplyTheEffort` fails with the reverted attempt.

## Cost

Over two million steady searches of the model, a fifth more are sampled: one in 665 against one in 800. Sampling was about 13 µs of a query's 800, so that is about 3 µs.
The cells probed (127.9 against 128.1) and the recall (0.960) are unchanged. A brief fault that loses neighbours now costs about four times the cells while it lasts.

## Sampling twice as often

The test on a cluster failed once in CI, at 9b93b3a8. Recall was 0.877 over the first 5,000 searches, and 0.944 over the 20,000. Twelve more runs of that calibrator gave 0.958 to 0.969, and twelve of 26a98db5's 0.958 to 0.976.
So it is a rare tail. Those 5,000 searches have only six samples, and we infer that they were all lucky. We ran the model with 600 seeds, and misses that grow from 0.3 to 1.6.

| Searches between samples | Worst recall over 5,000 | Worst over 20,000 | Seeds below 0.95 |
|--:|--:|--:|--:|
| 800 | 0.864 | 0.950 | 1 |
| **400, now in use** | 0.888 | 0.953 | 0 |
| 200 | 0.924 | 0.965 | 0 |

With 400, twelve runs on a cluster gave 0.955 to 0.970, which are too few to show the tail. The test is unchanged. By arithmetic the extra samples add 0.6% to the cells searched; that was not timed.
We did not take 200, because more samples also let a brief fault raise the effort sooner, and that was not measured on a cluster.
