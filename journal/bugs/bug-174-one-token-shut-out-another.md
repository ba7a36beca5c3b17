# Bug 174: a flood with one token had another's calls refused, and its connections closed

State: fixed

Found by: the independent [review of security](../reviews/review-of-security.md).

## How it showed

With a read token, 900 connections searched without a pause. Another token's search was refused again and again, for all of its 8 s.
On the status port, 600 connections with a read token closed that of an admin's long request. A unit test shows that one token's small calls could also fill a budget.

## Cause

The limit on reads, the budgets and the limits on connections did not know whose a call was.

## Fix

Each token now has a share of each.

- A saturated gateway lets a read in if its token has less than an equal share of the limit.
- A token's small calls may hold 8 MiB of a budget even when that is full.
- A full port closes a connection of the token that has most.

Clients that use the same token share one fate, and nothing changes for a cluster with one token or none.

## Tests

`TestACallerKeepsItsShareOfASaturatedLimiter`, `TestACallerHasRoomInABudgetThatAnotherHasFilled` and `TestAFullPortClosesAConnectionOfTheCallerThatHasMost`.

## Cost

A budget can hold 8 MiB more for each token. Each charge updates a small map, and a REST call hashes its token twice. Neither was measured.

## Review

It was fixed by whoever made the review of security. [A second review](../reviews/review-of-security.md#a-second-review-ordinary-work) read the fix, and found nothing.
