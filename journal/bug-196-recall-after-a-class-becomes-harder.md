# Bug 196: recall stays low for thousands of searches after a settled class becomes harder

State: open

## How it showed

[A review of the search path](review-of-the-search-path.md#what-is-left) found it in the calibrator's model. It has not been shown on a cluster. A class of searches settles over 500,000 searches,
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

None was tried. Sampling more often after a few bad samples would shorten it, but a sample searches every cell. A search with `recall: 1` is exact, and is not affected.

## Tests

`TestRecallHoldsWhileAClassBecomesHarder` is expected to fail, with a recall of 0.890 over 20,000 searches. `TestAClassThatBecomesHarderForgetsItsSamples` shows the recovery.

## Cost

None.
