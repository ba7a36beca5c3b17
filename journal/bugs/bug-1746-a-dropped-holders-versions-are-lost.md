# Bug 1746: A name that is taken from a dropped collection forgets its versioned deletes

State: fixed

Found by: [an independent review](../reviews/review-of-the-feed-and-roles.md). The author had noted it as open.

## How it showed

A collection was dropped, and its rebuild was renamed to take its place. A replayed event then listed a key that had been deleted at a higher version, and one that a moderator had deleted. The same happened with a freed alias.

## Cause

The record of deletes was copied only from a holder that was still in the catalog.

## Fix

[The move](../../internal/role/gateway/delete_versions.go) also finds the name's last holder in the catalog's history, as the check of takedowns does.

## Tests

`test_a_name_keeps_the_versions_of_a_dropped_holder`.

## Cost

That of the copy, if the dropped collection had versioned deletes.
