# Review of the challenge, and of gaps in the record of last writes

An independent review attacked the changes for bugs [127](../bugs/bug-127-twins-that-never-applied.md), [154](../bugs/bug-154-retry-across-a-gap.md) and [155](../bugs/bug-155-relisting-that-cannot-be-challenged.md).
Its verdict on each bug's argument is in that bug's file.

## What it found

- Two parts of bug 154 could be closed, and now are: the Go SDK's resent deletes, and a collection that was dropped before the upgrade.
- For an hour after an upgrade from 624ed7e, every pymilvus takedown in a collection with a gap is challenged. It takes 130 ms, and fails with `_async=True`. That is older than these changes, and is part of bug 155. First takedowns have since been spared.
- The compatibility page still gave code 8 for a challenge.

## What held

- **`ABORTED`.** pymilvus 2.6.19, 3.0.2 and 3.0.5 were run directly and behind a proxy, with `MilvusClient`, the ORM, `AsyncMilvusClient`, timeouts of 0.3 to 2 s, and eight threads.
  Relistings and repeated takedowns took about 130 ms, and logged no warning or error. The only failures were those of bugs 128 and 155. None of 12 resent inserts undid its takedown.
  In the source, `ABORTED` has the same backoff and the same 75 retries as code 8, and only `UNAVAILABLE` makes the client reconnect.
- **Upgrades** with three million deletes. After one from 624ed7e the first two takedowns took 1.14 and 0.44 s, counted from the first strong query that the restarted cluster answered. After one from aa893e9 the first took 0.31 s.
  No takedown waits for the recovery for longer than a lookup may. In both, a key that had been deleted in a dropped collection was still guarded in the next one of its name.
- **The date in a Go identifier** was only read, and not attacked on real processes. A missing identifier, or a gateway whose clock is slow, makes the guard more careful. It is less so only if the gateway that answered `Connect`
  was over an hour fast, or after a client has stayed connected for 1,022 days.

## Checks

The changed lines in `retry_test.go` and `removal_test.go` are in the stand-in for pymilvus, which now resends after `ABORTED` as the real one does. What those tests assert is unchanged.
`TwinProxy` now also notes an answer that is a gRPC error. Without that it would hold the second retry for 20 s, and would miss the moment that it tests.

The set-up of `test_expired_retry_id_after_a_start_with_a_slow_clock` (bug 31) needs one replica to win an election, which was a race whenever another had as long a log. It lost once.
That replica is now given the longest log, and no other can be elected. The assertions are unchanged. The test failed at 624ed7e on its last one, and passed six times of six on this build.
