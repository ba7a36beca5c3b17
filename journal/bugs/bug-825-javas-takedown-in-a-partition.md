# Bug 825: Java's first takedown by ids fails if it names a partition and arrives a little late

State: open

Found by: an independent test of the clients.

## How it showed

Java 2.6.22 deleted a key by `ids`, with a `partitionName`. The call threw "filter and ids can't be set at the same time", and the row stayed. The key had never been deleted before.
A pause of the gateway for 0.1 s is enough. It also happened with no fault, to a new client's first delete on busy cores. With no partition, the call succeeds.

## Likely cause

`deleteRows` sets `pastedByJava` only if the keys are `sufficient`, which they are not once `inTarget` has added the partition. So the call is challenged, and Java cannot resend it.

## Tests

`test_javas_first_takedown_in_a_partition_arrives_late`, which is expected to fail, and its control.
