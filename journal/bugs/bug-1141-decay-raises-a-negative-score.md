# Bug 1141: a decay raised a negative score

State: fixed

Found by: an independent test with outside reports, files and libraries. No release had it.

## How it showed

Under COSINE or IP, a row that was older and less alike came first.

## Cause

The factor multiplied the score, which moves a negative one up towards zero. Milvus does the same.

## Fix

A score loses the same share of its size whatever its sign, so a negative one is multiplied by 2 less the factor. See [the options](../search/order-under-a-decay.md).

## Tests

`TestARowThatIsNearerAndMoreAlikeComesFirst` and `test_a_decay_lowers_a_negative_score`.

## Cost

Negative scores differ from Milvus's.
