# Bug 29: a REST insert that waited in a load balancer undid a takedown

State: fixed

Found by: the independent review of 624ed7e.

## How it showed

A load balancer queued a request, then connected, delivered it and passed on that its client had left. The row came back.

## Cause

A request was taken to be no older than its connection.

## Fix

The first write on a connection may be of any age, unless it has a send time. If one of its keys has changed lately, it waits 25 ms and applies only if the client is still there. [Bug 40](bug-040-held-request-without-a-send-time.md) is what remains.

## Tests

`test_rest_insert_that_waited_in_a_load_balancer`.

## Cost

Such a write takes 25 ms longer. See [the guard's costs](../api/what-clients-send.md#what-it-costs).

## Review

See [the review of the guard](../reviews/review-of-the-retry-guard.md).
