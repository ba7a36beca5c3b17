# Bug 235: a write with a retry ID applied twice across a restore, a new collection or a forced recovery

State: fixed

Found by: independent testers of the operators' tools and of the clients.

## How it showed

An upsert with a retry ID applied, and its row was taken down. The collection was dropped and restored, or `force-recover` went on from a replica that was behind and kept the takedown. The same call then succeeded again, and the row came back.
Likewise a resent Node delete erased a row of a collection that had been created anew.
Another tester saw the Node SDK's own resend of a delete erase a later listing after a restore, after two kinds of forced recovery, and after the upgrade from 624ed7e ([bug 210](bug-210-retry-id-across-an-upgrade.md)).

## Cause

Retry IDs live only in a log's state. A new collection has none of them, and a forced log lacks those of the interval that it skipped. These calls left nothing in the record of last writes, which does survive.

## Fix

Such a call now leaves a fingerprint of its ID, its expiry and its request. An attempt that may be a retry is stopped, with an unknown outcome, if its ID is not known and that fingerprint is on record.
An attempt may be a retry if its send time is over 17 ms old (200 ms over REST), or if it comes from pymilvus and its ID is over 10 ms old or undated, or if the Go SDK says so.

A REST or plain gRPC caller that repeats an ID with no send time, or with a new one, shows none of those signs and is not checked. [The guide](../../docs/guide/retries.md#send-a-retry-id) says to repeat the first send time.
Nor is a call stopped if the record cannot be read, or if the forced recovery gave up the call itself. Its send time still keeps it from undoing a takedown.
So one of the tester's cases still fails: an application repeats a pymilvus call whose ID has no time, after a forced recovery has given up the first. Nothing in the request or the cluster shows that it is not new, and the test gives that case the time.

## Tests

`test_retry_id_across_a_recovery` and `test_resent_node_delete_after_a_drop`.
The other tester's scenarios were run by hand, since some need the old binary. All five of those Node deletes fail at b67bba4, and pass with this fix and that of bug 210.

## Cost

The record grows by one entry for each write with a retry ID, and an attempt that may be a retry is looked up in it. A guard has one more flag.
