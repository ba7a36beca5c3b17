# One place decides whether a failed change is refused

Bugs 37, 2084, 2085 and 2086 were the same mistake. A write applied, its reply was lost, its SDK resent it, and the resend was called "refused".
Six places chose between that and "outcome unknown": guarded writes, unread ones, conditional ones, bans, the horizon, and writes that no longer fit their collection. Each had its own test for a retry, and each test missed some client.

## The design

Handlers return the error of their own attempt, and note what they learn. [`settle`](../../internal/api/milvus/outcome.go) then sees every error of a change, over gRPC and REST. The outcome is unknown if:

- part of the call has applied, or the logs have a record of an identical one; or
- the call [may be a retry](../../internal/api/milvus/sdkretry/resent.go), no challenge has shown it to be new, and an earlier attempt may have escaped this refusal.

An attempt that a guard stops as a retry is unknown from the start, since being a retry is the reason for its failure.

| Client | It is certainly a first attempt if |
|---|---|
| Go SDKs | It has no count of retries |
| Node | It arrives within 17 ms of its send time |
| pymilvus and Java | It was sent within 10 ms of its retry ID's making, which is their shortest sleep, or it passes a challenge |
| REST and plain gRPC | Always, since the caller makes its own retries, unless its retry ID was made over 200 ms ago |

## Options

These were weighed by reading, and not built.

- **Any call with a retry ID is unknown.** That is simple, but takes "refused" from the first attempts of those who follow the guide.
- **Challenge a call with a retry ID that meets an outage.** That would clear a first attempt whose rows took over 10 ms to encode. But each round would wait for the shard again, and `_async=True` cannot answer, which is why such callers send an ID.
- **Ask the logs.** They cannot answer in an outage.

## What still says refused

A resend that is denied because its token was revoked meanwhile says "refused", as does one whose keys have all been banned since.
Calling those unknown would do the same to every first attempt with a wrong token or a banned key.
