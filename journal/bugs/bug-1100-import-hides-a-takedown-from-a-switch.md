# Bug 1100: A switch to a collection that was filled from an older file undoes takedowns

State: fixed

Found by: [the model of takedowns](../testing/a-model-of-takedowns.md), before the release.

## How it showed

Export a collection, and take a row down through its alias. Create another collection, import the export into it, and switch the alias. The row was back, and every command had succeeded.

## Cause

A name's check covers its takedowns since the new holder was created, since no row can have been read earlier. An import's rows can. That was allowed for only where the export itself created the collection.

## Fix

Before an import writes, the catalog notes the time of its data, if that is older than the collection or than the end of its restore. The check then reaches back so far. A restored copy inherits the note.
Data of unknown age counts as being as old as the horizon.

The note needs the object store, and an import must go on without that (bug 630). Our first version always wrote it, and failed that case and two of bug 860's. It is now left out where no collection can have had an earlier takedown.
Elsewhere, an import into a collection that is younger than its data waits for the store, unless an earlier import had data as old. Writing the note in the background would have lost it with the gateway.

## Tests

`test_switch_to_a_collection_that_is_newer_than_its_imported_data`.
