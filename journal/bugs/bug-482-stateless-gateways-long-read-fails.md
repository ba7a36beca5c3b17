# Bug 482: With stateless gateways, a long read fails when its stream node pauses

State: fixed

Found by: an independent test of the log and the gateways (L8).

## How it showed

A stream node was paused for 0.6 s during a long exact search, which ended with "a read replica has stopped answering" (P52, P137).

## Cause

The gateway gave up a call once a poll was 200 ms late. It counted the 3 s for finding another replica from the start of the call, so a long one had no second attempt.

## Fix

It came with 86f03bff, for other bugs of late replicas. A call [stays open](../../internal/cluster/replicaclient/attempts.go) at its replica while another is asked, and the 3 s start again.

## Tests

`test_L8_long_search_outlasts_a_short_pause_of_one_stream_node`.

## Cost

A long read may run on each replica at once.
