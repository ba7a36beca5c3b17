# Bug 139: a backup of an idle collection failed if it followed another closely

State: fixed

Found by: the independent [review of restores and auto IDs](../reviews/review-of-restores-and-auto-ids.md).

## How it showed

A backup that began just as another of the same idle collection ended failed with "object already exists". The earlier backup was unharmed.

## Cause

A backup's folder is named after its snapshot's time, which is the newest view's frontier. An idle log's time moves only at its ticks, which are 200 ms apart.
Until the next one there is nothing to seal, so the second backup got the same view and the same name.

## Fix

A [backup](../../internal/api/backup/backup.go) that finds one of its files already there waits 250 ms and begins again with a new snapshot, up to ten times in all.
The store's put-if-absent decides, so this also covers a backup that is still running or was abandoned.

## Tests

`TestBackupsOfAnIdleCollectionCanFollowEachOther`.

## Cost

A backup whose name is taken lasts 250 ms longer. No format changes.
