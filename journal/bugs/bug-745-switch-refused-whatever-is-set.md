# Bug 745: A switch stays refused after the new collection's property has been set as asked

State: fixed

Found by: an independent test of the fixes to definitions and switches.

## How it showed

The old collection's last change was of its TTL. The new one is then given another TTL. The switch is refused, and asks for the TTL to be set in the new one.
Doing so does not help, however often. An unrelated change of the old collection does. The fix of bug 670 caused this.

## Cause

A touch has no version until the next alteration, and `touchedIn` takes `ChangedIn` for it meanwhile. Each attempt to switch raises the old collection's `ChangedIn`, by forwarding its bans, and dates no touch.

## Fix

A touch gets its version in the change that makes it.

## Tests

`test_switch_passes_once_the_new_collection_has_its_own_ttl`.

## Cost

None.
