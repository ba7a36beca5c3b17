# Bug 825: Java's first takedown by ids fails if it names a partition and arrives a little late

State: fixed

Found by: an independent test of the clients.

## How it showed

Java 2.6.22 deleted a key by `ids`, with a `partitionName`. The call threw "filter and ids can't be set at the same time", and the row stayed. The key had never been deleted before.
A pause of the gateway for 0.1 s is enough. It also happened with no fault, to a new client's first delete on busy cores. With no partition, the call succeeds.

## Cause

`deleteRows` knew Java's list of ids only if the keys alone chose the rows, which they do not in a partition. So the call was challenged, and Java cannot resend it. The same held where deletes are bans.

## Fix

The list is known by its text, in a partition too, and the call is guarded as one that cannot answer a challenge.

The first attempt did only that. It would have refused the second takedown of a relisted key by the filter `id in [1]`, which has the same bytes and can answer. So a repeat that finds live rows is still challenged.
By `ids`, that call fails as it did, which is part of bug 695.

## Tests

`test_javas_first_takedown_in_a_partition_arrives_late` and `test_java_repeats_a_takedown_in_a_partition`.

## Cost

Such a delete asks the shards once more whether it is a repeat. A late one is no longer challenged, so it applies unless its timeout has passed or its connection has closed, as with no partition.
