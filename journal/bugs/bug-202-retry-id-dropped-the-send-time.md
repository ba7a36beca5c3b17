# Bug 202: a retry ID switched off the check of a write's send time

State: fixed

Found by: an independent tester of the clients.

## How it showed

An insert by Tidewater's own Go client went to a paused gateway. Its row was taken down 300 ms later, the client failed over, and the row came back. So did a REST insert with a send time and a retry ID
that was held for 2 s. Without the ID both were stopped. That breaks promise 11.

## Cause

A gateway that has not measured a client's clock passes the send time to the shard. It left that out for any call with a retry ID. No clock is measured over REST, or on a connection's first write, which is every failover.

## Fix

The send time of an insert is passed on whether or not it has an ID. A delete with an ID still goes by the log's time, so that it stops every insert that was sent before it applied.
The Go client now dates its `DescribeCollection`, by which that gateway measures its clock.

## Tests

`test_own_client_retries_its_first_write` and `test_dated_rest_insert_with_a_retry_id_that_is_held`.

## Cost

A client with a retry ID and an unmeasured clock that is over 250 ms slow cannot list a key again for that long after its takedown, as was already so without an ID.
