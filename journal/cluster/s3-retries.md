# Retries to S3, and what check-store proves

An independent review found that `check-store` rejected a working MinIO and passed a store that ignored digests,
and that we gave up on replies that S3 says to retry.

## Lost replies

MinIO closes a connection after each 412, so another put is sometimes reset. Its retry gets 412, perhaps from its own object.

- Calling that a loss would be wrong whenever the first attempt was stored.
- `Put` could read the object back, but two writers may send equal bytes, and both would then win.
- We left the outcome unknown in `Put`, and let `Verify` settle it by reading, since its racers' bytes differ.

On MinIO 2025-01-20, with 200 races and alternating runs, ef1d3e8 failed five times of five and this passed five of five. SeaweedFS passed its one run.
Five runs were too few: one of the next 25 failed with a broken pipe at the third attempt, probably because each had drawn a closed connection from the pool.
An attempt after a failure now opens its own connection, and 71 runs of 71 then passed.

A 412 is a clean loss only if each earlier attempt failed to connect, or got S3's own code for a conflict, a bad digest or an expired token.
The old rule had a hole. It also counted a failure to connect for the read of the cluster's ID that follows a *successful* put,
so the retry reported its own object as another writer's. `TestS3PutThatWasStoredIsNotALossWhenItsEndpointThenRefusesConnections` shows it.

## Back-off

minio-go's own retries would hide whether an attempt was delivered, and stay on one endpoint. More attempts for every error would delay
the news that a store is down. So only `SlowDown` and 429 get eight attempts, with about 3 s of pauses from cenkalti/backoff.
Other errors keep three, with about 90 ms of pauses where there were 100. The cost is a pause of about 30 ms before the second attempt, which had none.

A multipart upload begins again after a 409 on completion, unless an earlier completion's outcome is unknown: the new upload could lose to the old one.

Amazon's replies were tested only against mocks.

## As built at cluster version 38

These details were in the operator's manual, which now keeps only what an operator acts on.

An endpoint that is silent for half a second is passed over until it answers promptly again. A read is repeated after 3 s of silence,
and a write after 12 s. A request, such as one page of a listing, is tried three times, or up to eight times over about 3 s if the store answers `SlowDown` or 429.
