# Bug 726: A slow gateway that cannot hold a vote writes rows that have already expired

State: fixed

Found by: a search for other causes like that of bug 646.

## How it showed

A gateway reached only the log's leader, and its clock stepped back an hour. Under a TTL of 10 minutes, it acknowledged an insert that the other gateway never returned.

## Cause

Without a vote, rows were stamped by the gateway's own clock. There is also no vote before the cluster's version is raised to 34.

## Fix

Until a vote has checked the clock, a stamp is no earlier than the logs' time, as in 9c5d3a5.

## Tests

`test_gateway_turns_slow_while_most_voters_are_silent`.

## Cost and limits

Rows that are written without a vote live too long if the logs' time is ahead (bug 450). The floor is the last time that the gateway heard from the logs, which is old for an idle collection.
