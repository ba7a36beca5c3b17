# Bug 515: A backup to a mistyped bucket creates it and succeeds

State: fixed

Found by: an independent reading of the code.

## How it showed

By reading: a backup or a sync of bans to a bucket that did not exist made that bucket, apart from the earlier backups and the other cluster.

## Cause

Commands opened their place as a node opens its store, for which a missing bucket is an empty one.

## Fix

`blob.OpenPlace` creates no bucket, and fails to list a missing one. A missing directory is still created.

## Tests

`TestAPlaceForBackupsNeedsItsBucket`.

## Cost

The bucket must be made before the first backup.
