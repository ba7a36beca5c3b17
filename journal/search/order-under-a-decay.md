# The order of rows under a decay

## Problem

A decay multiplied each score by a factor, rounded the product to float32 and sorted. That broke the one thing that a user expects: a row that is both nearer and more alike comes first.
It did so for [negative scores](../bugs/bug-1141-decay-raises-a-negative-score.md) and for [small factors](../bugs/bug-1142-decay-flattens-the-order.md). The tests had compared scores with the formula, and the formula was the fault.
The new test checks that property for each pair of rows, under each metric and curve.

## Negative scores

| Option | Verdict |
|---|---|
| Keep Milvus's formula, and advise `norm_score` | The default would still give a wrong order |
| Always normalise | It changes every positive score too, and how much age weighs against likeness |
| Clamp at zero | All negative rows tie. Under IP that can be every row |
| Divide by the factor | A null, or 128 half-lives, gives an infinite score, which JSON cannot carry |
| **Multiply by 2 less the factor** | Chosen. It is continuous, bounded and rises with both inputs. Positive scores stay as in Milvus |

Age can at most double a negative score, so among rows that are unlike the query, likeness counts for more than it does among the rest.

## Small factors

| Option | Rows tie after |
|---|---|
| Sort float32 products | 150 half-lives, or 12 scales of `gauss` |
| Sort float64 products | 1,075 half-lives, or 33 scales. With a scale of a day, that is last month's listings |
| **Sort by logarithm** | Never, in practice |

The rounded scores are compared first, so the scores that a client sees never rise. A linear decay does reach zero, and so does a null. There the better match comes first, and then the nearer row.

Reciprocal rank fusion still compares float32 sums. Rows with the same ranks in different searches should tie and come in the order of their keys, and a float64 sum depends on the order of its terms.

Groups that are scored by a sum or an average use the rounded scores. If those tie, the group with the best row comes first.
