# Bug 1142: far from a decay's origin, rows came in the order of their keys

State: fixed

Found by: an independent test with outside reports, files and libraries. No release had it.

## How it showed

With a half-life of a day, a poor match of 300 days came before a perfect one of 160.

## Cause

Scores were rounded to float32 before they were sorted, so all were zero beyond 150 half-lives. A linear decay's end, nulls, and `norm_score` on very large or small distances made ties too.

## Fix

Scores that round alike are ordered by their logarithms, then by their unrounded values, their values before the decay, and their distance from the origin. See [the options](../search/order-under-a-decay.md).

## Tests

`TestARowThatIsNearerAndMoreAlikeComesFirst`, `TestDecayedScores`, `TestWeightedScoresThatRoundAlikeKeepTheirOrder` and `test_a_decay_orders_rows_whose_scores_round_to_zero`.

## Cost

Two more slices for each fused query, and two logarithms for each decayed row. A search without a ranker pays nothing.
