# Bug 99: a flipped bit in a manifest made a restore undo a takedown

State: fixed

Found by: the independent review of 624ed7e.

## How it showed

One digit of a log position changed in `manifest.json`. The restore replayed deletes from that later position, and a row came back.

## Cause

The manifest held the checksums of the other files, and had none of its own.

## Fix

A [manifest](../../internal/api/backup/backup.go) holds the SHA-256 of its own text, and is read back once it is written. Manifests from 624ed7e have none and still restore. In those only the
collection's own position can be checked, against the backup's time and its folder's name.

## Tests

`TestNoFlippedBitChangesAManifest` flips every bit in turn. `test_restore_checks_the_manifest_too` is the original case.

## Cost

A manifest has a new field, and can no longer be edited or reformatted by hand. Its version is still 2.

## Review

See the [independent review](../reviews/review-of-restores-and-auto-ids.md).
