# Bug 2153: The feed shows a copied ban of a string key as a plain delete

State: open

Found by: an independent test of the change feed, versioned deletes and the standby.

## How it showed

`tidewater bans copy` removes the row of a string key. The feed has a `ban` with only a digest, and then a `delete` whose cause is `delete`, so nothing tells a consumer that this key was banned. Integer keys have the right cause. The known issues have this only for a promotion.

The promise is in change-feed.md: a delete's `cause` is `ban` if a ban removed the row.

## Cause

`merger.add` (internal/storage/archive) calls a delete a ban's only if the same write has the ban. The scan for banned string keys deletes them in a later write.

## Fix

None yet. An untried one: log the cause with the deletes of that scan.

## Tests

`test_the_feed_says_that_a_copied_ban_removed_a_string_key`, in [its file](../../test/regression/test_failover_and_versions_finds.py), has a control without the trigger.
