# Bug 2149: After a switch, a newer event under the new collection's own name is skipped

State: open

Found by: an independent test of the change feed, versioned deletes and the standby.

## How it showed

A key is deleted at version 2, and the alias is then switched with forwarding. An upsert at version 3 that names the new collection is acknowledged and skipped, so the listing is lost. Under the alias it applies, as it does once the forwarding has been dropped. Other keys are written under either name.

The promise is in event-streams.md: after a delete at version D, an upsert at version V inserts the key if V > D. Commit an event's offset once its call has succeeded.

## Cause

`editAfterSwitch` (internal/role/gateway/copies.go) takes any conditional upsert under the successor's own name for a late copy. `editUnlessEnded` skips it if the original was deleted, whatever that delete's version.

## Fix

None yet. An untried one: let a copy through if its version is above that of the original's delete.

## Tests

`test_a_newer_event_lists_a_key_again_under_the_new_collections_own_name`, in [its file](../../test/regression/test_failover_and_versions_finds.py), has a control without the trigger.
