# Bug 408: Java's writes lost a field that had been added

State: fixed

Found by: an independent test of the clients.

## How it showed

A Java client that had written to a collection went on to write a field that was added later. Every write was acknowledged, and none stored the value.

## Cause

The SDK drops what its cached schema lacks, and refreshes it only when told of a mismatch. The gateway reported none if the rows fitted, because the restarted call would hide the age of a retry.

## Fix

Java is always told of the mismatch, once a dry run has shown that the call is no harmful retry. Inserts and edits share that step, `askToRestart`.

## Tests

`test_C1_java_writes_a_field_that_was_added`.

## Cost

A Java client's first write after a change of schema is sent twice.
