# Bug 1145: a role's overdue keys were fetched again and again

State: fixed

Found by: an independent test with outside reports, files and libraries. No release had it.

## How it showed

Given overdue keys by a mock, Tidewater fetched them 13 to 15 times for 61 requests. Every request to the store waits for a fetch.

## Cause

While AWS cannot renew a role's keys, it serves overdue ones, and S3 accepts them. `roleKeys` trusted the stated expiry. So it also gave up keys that worked, if they expired while the metadata service was down.

## Fix

Overdue keys are used, and renewal is tried every 30 s. Only the store's `ExpiredToken` has them fetched sooner, or makes a failed renewal an error.

## Tests

`TestOverdueKeysAreKeptAndRenewedAtIntervals` and `TestS3SignsWithARolesKeysAndRenewsThem`, against a mock on loopback. Nothing has run against AWS.

## Cost

Keys that really have expired cost one refused request. A store that refuses them with some other code could go on doing so for up to 30 s.
