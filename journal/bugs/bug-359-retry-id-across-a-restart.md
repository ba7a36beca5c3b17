# Bug 359: a write with a retry ID can be stopped after the whole cluster restarts

State: open

Found by: the promise check, as P151 in `power-owners` 605081, and earlier in `owners-harsh` 27865 and `stateless-owners` 722239. ef1d3e8 has it too.

The runs below were made on the work that is kept in e5c8c0f2. See [what was ported](../testing/ported-fixes.md).

## How it shows

A collection's only writer made an upsert or an edit with a retry ID just as every node stopped. Once they were back, each attempt with that ID got `outcome unknown`,
as a write that must not undo a later one. Nothing had changed its keys since. The guide says that such a retry succeeds. No answer was wrong.

## Cause

A gap in a shard's timestamps may be an outage, or a step of the clocks. If the gateway was not watching at the time, the leader [assumes a step](../../internal/role/stream/shard/guard.go), and moves the call's time back by the whole gap.
The caller's own earlier deletes and writes then seem to follow it. We found this by reading, and the test was built from that reading.

## Why it is not fixed

The assumption keeps a delayed insert from undoing a takedown when the clocks really have stepped. The client's own clock is no witness, since these histories give the same log and the same requests.

| | What happened | What is right |
|---|---|---|
| A | All clocks are right. A key is deleted at 10 s. A call is made at 11 s, as the cluster stops. It arrives at 15 s | It applies |
| B | The cluster's and the moderator's clocks are 2 s slow. The call is made at 11 s, and held up. The key is deleted at 12 s, which they read as 10 s. The cluster stops at 13 s, and starts with right clocks. The call arrives at 15 s | It is stopped |

A start is just when clocks are stepped, so B cannot be ruled out. After the error in A, a call with a new ID succeeds.

## Tests

`test_a_relisting_with_a_retry_id_outlasts_a_restart`. The promise check's `owners` profiles can fail by this bug, as P151.
