# Review of a name's takedowns, and of imports

An independent review of [a name keeps its takedowns](../api/a-name-keeps-its-takedowns.md), bug 424's cure, and [a file never overrules a takedown](../handoff/imports-and-takedowns.md).
It read the diffs, and played each case below once on a real cluster.

## Fixed

| Bug | What came back |
|---|---|
| [1220](../bugs/bug-1220-copied-bans-miss-keys-of-another-type.md) | A banned row, after `bans copy` or `bans sync` to another type of key |
| [1221](../bugs/bug-1221-fast-clock-at-creation-hides-takedowns.md) | A row taken down just after a fast clock had dated the next holder's creation |
| [1222](../bugs/bug-1222-restore-ignores-a-restored-holders-takedowns.md) | A row taken down in a holder that had been restored, when a rebuild was restored under its name |

Two tests set a failpoint called `store`, which does not exist. One was the switch on a slow store, and the other the older check of a gateway that cannot read the catalog. They now set `blob/read` and `blob/write`, and pass.

## Found, and not fixed

- **Rows that were read before their collection was created.** Read the rows, take one down, create v2, insert them, and switch: the row is back. An offline re-embedding has that order.
  The rule counts takedowns from the creation, by choice. Counting all within the horizon would close this, and would refuse every rebuild that lists a key again. The guide now says to create the collection first.
- **An outage of the store during a switch.** The holder's mark cannot be removed, so takedowns apply and report an unknown outcome until the store is back. That held even for keys that the next holder lacked, once the log had been trimmed past the mark.
  The switch's own write may still land, so only a veto in the logs could cure it.
- **A key that was listed again in a dropped holder** is left out by an import, and named. `--as-of` lists it.
- From reading: expiry and truncates count towards the limit of 16,777,216 deletes to check. If the holder has been dropped, the error's advice to forward its takedowns cannot be followed.

## What held

- A successor that takes the name by a rename, after a drop, or by a new alias. One that has a key which the holder before last took down, sealed or not.
- Two collections that take turns, each truncated and filled again, with deletes and relistings in between. No switch was refused.
- An import of an earlier export after a restore in place, into a restored copy, into a successor, and after a rename and a drop. An import after a database was dropped and made again, after a truncate and a drop, and after every stream node was killed.
- A rename and an import with a new gateway among older nodes. ca3a802a's `import` is refused at version 36, and says why.
- A store that takes 200 ms a request, with stateless gateways. At 100 ms, one switch took 11.7 s against ca3a802a's 10.2 s, and one rename 15.9 s against 11.7 s, on a busy machine.
- Sixteen spellings of quoted numbers: each gave the exact value or an error. Three commands gave up on a paused gateway.
- Space and erasure. With a horizon of 10 s, the written keys of three dropped collections went at the first sweep after it, and no file had a key's bytes. Sweeps are ten minutes apart unless the catalog changes.
- The fuzzer for 100 s, and the planted bugs' patterns. By reading, the promise check moves names only with forwarding or within one collection, and the fault suite and the SDK tests move none.

**Checking deletes at `create_alias` is right.** Without it, dropping and making the alias again would undo what a switch refuses. A name that is reused for unrelated rows suffers only if the new collection is older than the deletes and has the same keys.
Auto IDs never collide, and `create_collection` under the name is never refused for a delete. The refusal did not say how to keep such a row, and now does.

## The unknown outcome in `test_every_write_after_every_change`

It failed once in each of two cases with stateless gateways, in runs that took 89 s in place of 25 s. Both times the upsert was of a row in a partition, which pointed at bug 752's cure. The replies were not kept.

| Tried | Unknown outcomes |
|---|---|
| 18 runs of the case, four of them on one core and paced to last 100 s | None |
| Nodes paused for up to 2.5 s, over 3,000 upserts, half of them in a partition | None |
| Pauses of up to 7 s, of some nodes or all | 3 of 2,000 upserts, one in a partition. ca3a802a: 13 of 1,800, nine in a partition |
| The case with every node stopped for 60% of the time, four runs | One, for a banned key in no partition |

A stateless gateway leaves a slow read replica for another. If the write then fails, the first copy is in doubt, and "outcome unknown" is the true answer. ca3a802a gives it too.
So starvation is the likely cause, and nothing ties it to partitions. That is not proof. The case is as strict as it was, and now prints such a reply.

## The older tests that changed

| Tests | Verdict |
|---|---|
| 414, 560, 625, 9c5d3a5's names, and the two models of names | As strict. Each now expects the refusal or follows its advice, and still checks that the ban binds |
| 422, both cases | As strict. One has gained a real takedown |
| 847 | As strict. It checks only that no takedown fails, under the same load |
| The two deleted tests of the catalog | Their mechanism is gone, and the cluster cases of 761 and 844 are unchanged |
| `restart`, 209, 498, 620, 686, 764, 765, 845, 860, 925 to 928, and the imports in test/operations | As strict or stricter: the same rows, and now an exact exit status |
| 897 | Its faults no longer touch anything, since the record of runs is gone. Its checks are right for the new rule |
| The fuzzer's import | As strict, but `--as-of now` means that it does not exercise the new rule |
| The forms of `--skip`, and quoted numbers | Follow the new rules, with the refusals kept |
| `TestARestoreFollowsTheWholeLineage`, changed by this review | Expected no held row when a scratch name took a second collection. It now expects exactly that one key, releases it, and goes on with the same checks |
