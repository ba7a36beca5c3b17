# Review of the fixes of bugs 32, 127, 128, 130, 131 and 148

An independent review attacked the counting challenge, the recovery of etcd, and the rule for a leader that is cut off.

## Found and fixed

**Two threads' resent deletes erased a relisting** ([bug 32](../bugs/bug-032-identical-retries.md)). A takedown had only the shortest hold of its round, and from the third round on that is shorter
than a retry's sleep. So a second retry passed for the first, with no stall at all. In a model it did so at nearly every gap from 0.1 to 3.6 s, and on real processes in 2 cases of 2.
A rate-limited insert had the same short hold, and could then undo a takedown. Every call now has the full hold.

That costs nothing in the first round. In a model of six threads that repeat one takedown, each late by up to 60 ms, the 99th percentile rose from 1.3 to 2.1 s.
With delays of up to 150 ms the median rose from 0.7 to 1.7 s, and fewer takedowns failed: 95 of 14,400, against 251.

**An old etcd did not notice the new one through a slow store** ([bug 130](../bugs/bug-130-reads-without-a-coordinator.md)). The check makes four or five requests, and had 1 s for all of them.
Two coordinators would have gone on for as long as the store stayed slow. The check now runs beside the member's other duties, and has 10 s.

## Still open

- [Bug 127](../bugs/bug-127-twins-that-never-applied.md) is wider than was said. If the first thread gives up, the second need not come 10 to 30 ms later: any time in the next 10 s will do.
  After a first round that looks exactly like a new call that was slow once. After later rounds some of these histories could be told apart, at the price of more failures
  of the kind in bug 148. That has since been done.
- [Bug 148](../bugs/bug-148-identical-calls-from-several-threads.md) is not rare on a busy machine. With six clusters on four cores, 4 and 10 calls of 1,200 failed in `test_ordinary_work_with_identical_calls_at_once`.
  The model above shows that takedowns fail too, once threads are often over 100 ms late.
- A held call keeps its request in the gateway's memory budget. It takes none of the limiter's slots.

## What held

- A takedown that is confirmed during a hold stops the insert, unless it came within 200 ms of the first attempt. A call that joins can move that moment by 120 ms at most, and its caller is still waiting. This was checked by reading.
- Two meta nodes were paused. force-recover was killed, run twice at once, and run again. One new generation was founded, and the paused nodes joined it within a second of waking.
- No takedown failed without the store and etcd, without the store and one zone, or without etcd and one replica, nor while replicas restarted without etcd.
  Without the store and etcd, a shard had a leader again 0.3 s after each replica's pause. With a replica dead too it refused takedowns, and took them 0.6 s after the store returned.
- The arguments in bugs 128 and 131 stand. Each is a choice between two promises, since the server sees the same in both histories.

## The changed checks

- The new tests in `internal/role/gateway/challenge_test.go` play whole calls at many gaps, and are stricter than the single stories that they replace. None of them resent a delete, which hid the first fault above.
- `TestARecordThatHasPassedServesOnceMore` tested a mechanism that is gone. `TestIdenticalNewCallsAllPass` and `TestAnAttemptThatAppliesAtOnceTakesNoCallsPlace` cover its purpose.
- Each `@bug` mark that moved made a test required, and the open bug got a new test that fails.
- Moving two workloads out of `test_ordinary_work_with_threads_of_one_client` did weaken that check. One is required again, through the proxy. The other is still expected to fail, under bug 148.
