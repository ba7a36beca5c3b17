# Bug 276: pymilvus up to 2.6.2 failed every query

State: fixed

Found by: an independent review.

## How it showed

A get or a query raised `invalid literal for int() with base 10: ''`. In 2.4.15 a search did too.

## Cause

A read's status carries its session token in `extra_info`. Those releases parse `report_value` from any `extra_info` that is not empty.

## Fix

Reads also send `report_value`, as 0. Failures do not: a client that ignores a failed delete's status is better stopped by that exception.

## Tests

`test_an_older_pymilvus_can_read`, with 2.4.0, 2.4.15, 2.5.18 and 2.6.2.

## Cost

19 bytes in each read's reply.
