# Bug 283: a retry by any SDK but three undid takedowns and later writes

State: fixed

Found by: an independent review of what the project assumes of other software.

## How it showed

After one lost reply, the Java SDK resent an insert and undid a takedown. Its resent delete by filter erased a later listing, a resent drop destroyed a new collection, and auto IDs stored a row twice.

## Cause

The guard asked whether a caller was pymilvus, Node or Go, and took anybody else for one that never resends.

## Fix

Every gRPC caller is now presumed to resend. [Unknown callers](../api/unknown-callers.md) has the options.

## Tests

`TestRetriesDoNotUndoLaterWrites/java`, `TestJavaAndBothGoSDKs`, `TestAnUnknownClientsRetryUndoesNothing` and `TestAnUnknownCallerThatConflictsIsAskedForARetryID`.

## Cost

Some new calls now need a retry ID, and fail with an error that says so: Java's second takedown of a key by `ids`, an unknown SDK's relisting, and a bare stub's exact repeat.
