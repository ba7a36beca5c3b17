# Bug 196: recall stays low for thousands of searches after a settled class becomes harder

State: partly fixed

## How it showed

[A review of the search path](review-of-the-search-path.md#what-is-left) found it in the calibrator's model. It has not been shown on a cluster. A class of searches settles over 500,000 searches,
and then misses some multiple of what it did. The target is 0.95, and each row covers five seeds.

| Real misses, as a multiple of the prediction | Recall of the next 4,000 searches | Back at 0.95 after |
|---|---|---|
| From 0.5 to 4 | 0.67 to 0.82 | 4,000 to 8,000 searches |
| From 1 to 4 | 0.84 to 0.85 | 8,000 to 24,000 |
| From 1 to 2 | 0.92 to 0.93 | More than 40,000 |

## Cause

A settled class was sampled once in 800 searches, or every 2 s, and one sample says little. The test for a change counted only the misses beyond twice the budget,
so a smaller change was learned only as the last 1,024 samples are replaced.

## Fix

- The test for a change, a CUSUM, now counts the misses beyond 1.15 times the budget, which is about what the target allows. Its threshold rose from 8 typical misses to 12.
- Evidence of a change brings extra samples, up to one in 50 searches. They feed only that test, so they cannot lower the effort.
- When the test fires, the correction is set from the samples since the change, and never falls.
- The class then plans to miss a third as much, until it has made up for the misses that it estimates it had, and for at most 50,000 searches.

The table gives the median recall in the model after 300,000 steady searches, over 20 seeds before the fix and 50 after it. The share of seeds below 0.95 is in brackets.

| Real misses, as a multiple of the prediction | Next 4,000, before | After | Next 20,000, before | After | Next 100,000, before | After |
|---|---|---|---|---|---|---|
| From 0.5 to 4 | 0.707 (100%) | 0.913 (92%) | 0.899 (100%) | 0.967 (2%) | 0.947 (90%) | 0.963 (0%) |
| From 1 to 4 | 0.845 (100%) | 0.917 (92%) | 0.870 (100%) | 0.967 (2%) | 0.944 (85%) | 0.963 (0%) |
| From 1 to 2 | 0.922 (100%) | 0.924 (90%) | 0.923 (100%) | 0.967 (12%) | 0.929 (95%) | 0.966 (0%) |
| From 1 to 1.5 | 0.944 (100%) | 0.943 (100%) | 0.943 (100%) | 0.947 (60%) | 0.945 (100%) | 0.966 (10%) |
| From 1 to 1.25 | 0.951 (40%) | 0.952 (34%) | 0.951 (30%) | 0.952 (20%) | 0.952 (15%) | 0.956 (0%) |

Two earlier designs were dropped. One added the extra samples to the correction. That narrowed its margin for error, and a target of 0.99 got 0.9897.
The other raised the correction only by the CUSUM statistic, as before. That was too little after a sharp change, and the recall was 0.949 once the catching up had ended.

## What is left

The first few thousand searches after a change still miss the target, and after a mild change tens of thousands can. Making up for them restores the average, and not those answers.

Sampling cannot remove that delay. Nothing else shows such a change, so none is noticed before the next sample, which is up to 800 searches away.
One sample also says little. With ten neighbours and a recall of 0.96, it adds about 0.16 to the log-likelihood ratio when the misses double, and 0.045 when they rise by half.
Any test that raises one false alarm in a thousand samples therefore needs a few dozen samples in the first case, and roughly a hundred in the second.
A gateway takes at most 50 samples a second at a million rows, and one in two seconds at a hundred million. The model has no such limit, so a large, busy collection recovers later than the table says.

## Tests

`TestRecallHoldsWhileAClassBecomesHarder` had a recall of 0.890 over 20,000 searches, and is now required. `TestAClassThatBecomesHarderMakesUpForWhatItMissed` covers two sizes of change on five seeds.
`TestASteadyClassTakesFewExtraSamples` and `TestForgettingNeverLowersTheCorrection` guard the cost and the direction.
`TestRecallHoldsRightAfterAClassBecomesHarder` shows what is left, and is expected to fail.

## Cost

These figures are from the model. Nothing was measured on a cluster.

- A steady class with the default target is sampled once in 441 searches, where it was once in 791. At a million rows, that raises sampling from about 8% of the cells searched to about 14%.
  The gateway's limit on samples is unchanged, so where it is reached the extra samples compete with the regular ones of other classes.
- Its searches probe 128.7 cells, where they probed 128.6. There was no false alarm in 15 million searches over 30 seeds.
- There was one false alarm in 18 million more, with a limit of 1, targets of 0.8 and 0.99, and a badly misjudged class. It was at 0.99, where the nine seeds probed 6% more cells on average.
- No format or protocol changed.
