# Bug 52: without zones, a coordinator that was cut off took its peers' regions

State: fixed

Found by: the independent review of 624ed7e.

## How it showed

Three machines had every role and no zones. The coordinator's was cut off from the others, except for etcd. It moved every region to its own
query node, and searches through the two healthy machines stopped.

## Cause

The rule by which a coordinator notices that it is on the smaller side counted only named zones.

## Fix

When a query node is silent although etcd lists it, the coordinator pings the other meta nodes. If it and those that answer are a minority,
it resigns, which is seconds before it would give up on any query node. Counting each unzoned query node as a zone was rejected: every
coordinator in turn would resign when most query nodes really are unreachable, and their regions would never move.

## Tests

`TestACoordinatorThatIsCutOffResignsBeforeItMovesRegions` and `test_coordinator_cut_off_without_zones`.

## Cost

A few pings a second while a query node is silent. With fewer than three meta nodes there is no majority to go by, and the rule does not apply.

## Review

See the [independent review](../reviews/review-of-progress.md) of these fixes.
