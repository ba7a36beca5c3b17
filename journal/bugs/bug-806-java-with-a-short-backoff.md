# Bug 806: Java's retry undoes a takedown if its backoff was shortened

State: open

Found by: an independent review, as part of K8.

## How it showed

A Java client set `initialBackOffMs` to 1. Its insert applied, the reply was lost, and the row was taken down. The SDK's retry brought the row back.
With the default of 10 ms, the row stays down.

## Cause

A challenge tells a retry from a new call by how long the client sleeps before it returns. This retry sleeps less than a new call does by default, and the request does not give the setting.

## Fix

None was tried. Refusing every exact repeat would stop it, and would also stop a Java client from listing a row again unchanged.

## Tests

`test_java_resends_an_insert_after_a_short_backoff` is expected to fail.
