# Bug 303: a ban that stopped a partly applied call did not list its keys

State: fixed

Found by: the promise check, as P105 in `bans-harsh` 1216, once in 1,104 refusals. It was never released.

## How it showed

A REST insert of four keys waited 1.2 s for a leader, and met a ban. The outcome was rightly unknown, but the reply had no `bannedIds`.
A program that drops those keys and sends the batch again had nothing to drop. No banned row was written.

## Cause

The retry guard had stopped the first attempt on one shard, after another may have applied its part. The second attempt met the ban.
`writeCall.report` turned that refusal into an unknown outcome by copying its text, which lost the keys.

## Fix

`inDoubt` makes that change, and keeps a ban's keys.

## Tests

`TestABanThatStopsAPartlyAppliedCallListsItsKeys`, in internal/api/milvus.
