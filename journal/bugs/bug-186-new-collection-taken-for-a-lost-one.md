# Bug 186: after a rollback of the store, a new collection with a lost one's ID and name was taken for it

State: fixed

Found by: an independent review of the fix of bug 149.

## How it showed

A review of [bug 149](bug-149-order-of-write-and-takedown-unrecorded.md) saw this by reading, and it was then shown on real processes. A collection was backed up, and the cluster was started on a copy of its store from before that collection.
The next collection got the same ID and name. A restore of the backup asked for no consent, although the deletes made after the backup were lost.
In a unit test, a backup's note that the lost collection had been dropped also made a restore pass over every takedown in the new one.

## Cause

An ID is a version of the catalog, so a store that is rolled back gives it out again. Only the name and the time of a restore's opening told two such collections apart, and a collection that is created has no such time.

## Fix

A collection's [time of creation](../../internal/storage/catalog/created.go), which the catalog has always had, is now part of its identity. It is compared only for equality, so wrong clocks do not matter.
An import notes its own time, since it copies the rest of the definition from its file. If a backup lists another collection under an ID, nothing that it says of that ID is applied to the present one.
The lost collection then counts as forgotten, so the restore names the interval and refuses without `--accept-missing-takedowns`.

A backup by an older program has the time of its own collection only. Its notes of other collections are still matched by ID, name and time of opening.

A new collection with the lost one's name may also get a lower ID. So if the cluster no longer knows the backed-up collection, every collection of that name is related to it.
Only clocks can order such a one's deletes and the backup, as for a namesake in another cluster, and the later ones are replayed. The restore still needs consent.

## Tests

`test_restore_warns_of_a_lost_collection_whose_id_and_name_are_used_again`, which fails at 2bde2fa. `TestANewCollectionWithALostOnesIDAndNameLeavesAGap`,
`TestNotesOfADroppedOriginalAreNotAppliedToANewCollectionWithItsIDAndName` and `TestTheHistoryTellsTwoImportsOfOneFileApart`.
For a lower ID, `TestANamesakeWithALowerIDIsRelatedOnlyIfTheStoreHasLostTheCollection` and `TestOnlyTheLaterDeletesOfANamesakeWithALowerIDAreReplayed`.

## Cost

Manifests gain an optional field, and an imported collection gains a note. Older programs ignore both, except that they refuse to resume this one's import of a collection with auto IDs.

## Review

See [the review of bugs 185 to 189](../reviews/review-of-bugs-185-to-189.md).
