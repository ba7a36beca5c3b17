# Bug 250: an insert by the Go client undid a takedown once its link had been slow for 2 s

State: fixed

Found by: an independent tester of the fixes of bugs 202 to 208.

## How it showed

Requests from Tidewater's own client began to take 450 ms. After six inserts, one was overtaken by a takedown that was sent 330 ms after it, and brought the row back.

## Cause

Steady lateness is taken for a slow clock, and kept as possible delay. Only Node's inserts were held to it, by the fix of bug 132.

## Fix

It counts for every client that no challenge can time.

## Tests

`test_own_client_on_a_link_that_has_become_slow`.

## Cost

As in bug 249, for the Go client and any other gRPC client that gives a send time.

## Review

An independent tester found that this fix and bug 249's also refused new drops, releases, creates and loads after a client's clock was set back. Leaving those calls out was tried, and another tester showed that a late drop then removed a later collection.
They now count lateness of up to 65 s, as Node's already did: `test_own_clients_late_drop_after_other_late_calls`. The refusal after a smaller step is part of [bug 262](bug-262-own-client-with-a-slow-clock.md).
