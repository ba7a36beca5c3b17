# A review of the last commits to the log, and of the checks that changed

The reviewer wrote none of it, and had under half an hour on four shared cores. **Apart from bug 1820 and the two tests at the end, it worked by reading,** so "safe" means that no counter-example was found.

## The code

| What | Verdict |
|---|---|
| When a new member votes (2f16006a, 66fdba51) | Safe. They add a condition to a promotion, and lift pacing in more cases. Raft still counts the quorum, and no voter leaves before its successor votes. Under load, a shard whose replica lost its disk may have two voters for up to 5 s longer, and a new leader counts those afresh |
| A leader paces by its own processors (651b5ade) | Safe. It changes only the length of a round. It has no test, and was not timed |
| Noise moves no small lead (52c83792) | Safe. It only withholds hand-overs, so loads may stay an eighth apart. It has no test |
| `versionAt` | Safe. The time is stored after the links, and the table before them. A reader compares the changes above the time that it read, and ignores their entries. A trim under a reader fails that reader's closing check |
| `Naming.Settled` | **[Bug 1820](../bugs/bug-1820-a-move-that-cannot-read-the-time-misleads-a-standby.md): a takedown came back.** Its author had listed the gap as a cost |

Two things about `Naming.Settled` were reasoned and left. A name that has had no holder, but has imported bans, still moves without the time if the logs stall just then.
And the coordinator forgets a wanted time that no log reports having reached, which a deposed leader's answer could cause. An idle collection would then hold the standby back until its next write. The standby's lag shows that.

## Checks that changed since 9f9d0494

Every line that was removed from a test was read, with what replaced it. Those that earlier reviews judged are left out here, and so are those that only follow a new signature.

| Check | Verdict |
|---|---|
| `test/regression/run` | Unchanged |
| `test/promises`: the rules, clients and faults | As strict, or stricter. `connect.py` gives the same TLS and token as `tls.py`. Two new calls count as reads. The falsehood of a lost append needs a tag that was appended |
| `test/promises/suite.py` | **Easier by hand:** a profile gets three cores for two, and a timed one four for three, with the same limits. CI's two profiles still get two. Not restored, since we could not run the profiles |
| `test/fuzz` | As strict for each call. A third of the collections have further fields, and odd seeds have text nodes, so the fixed seed makes other calls than it did |
| `WriteRelay` | As strict. It passes only replies that end without a message, which no applied write has. Once it has withheld a message, it withholds all that follows |
| The refusals in `pymilvus_test.py`, `langchain_test.py` and the API's tests | As strict. What they refused now exists and has tests, and a neighbouring refusal takes its place |
| The benchmark's choice of gateway | It hides no call: latency counts from when a call was due, no reply is retried, and each failure is recorded. **But it changes what is measured.** It takes the best of five by latency, where the Go client compares two, and a slow or refusing gateway gets few calls and so few checks. Its figures do not hold for a stock SDK behind a plain TCP balancer, nor compare with earlier ones |
| The benchmark's schedule and verdict | As strict without the new flags |
| `TestNProbeBoundsTheCells` | Looser, from twice the nprobe to four times, since `MaxRouteFactor` was [raised on purpose](../search/effort-on-text.md) |
| `TestABusyClusterRecoversFromEachFaultOfALeader` | Stricter: a late call is no longer expected, and the leads must spread. It no longer runs for the rest of the 15 s once they have |
| The simulator's search for rare events | Slightly looser: any event may now take up to 500 further seeds to appear. Each must still appear, and each seed is judged |
| `growing/shared_test.go`, and bug 357's test | As strict. They moved, and bug 339's expected failure must now pass |
| The failpoint `blob/write/catalog` | As strict. It strikes the write that those cases are about |
| The export in the model of takedowns | As strict. It is repeated only for a later time, and each attempt must have the right count |
| The soak | It shortens the audit log's retention too, so it says nothing of that log's size under the default |
| `open-bugs.txt` | Four left it, whose files say that they are fixed |

## What became of the looser checks

- **The simulator** is as strict as it was: only an election during a staged insert may take further seeds. That event appeared twice in the usual seeds, and the next rarest nine times. The seeds are fixed and replay exactly.
- **`TestNProbeBoundsTheCells`** cannot have its old bound everywhere, since the product now gives a hard query up to four times its nprobe: with twice, it fails on 26 cells for an nprobe of 10.
  The old bound is back for 100, 1,000 and 3,999, where the most was 1.57 times. For 1 and 10 it stays at four times.
- `test/promises/suite.py` was not part of this follow-up.

## Two new tests that had been weakened

- `TestBatchesShareByWeight` admitted a ratio of 1.9 to 4 for weights of 1 and 3. The shares vary only because the other batches widen when one ends. It now also demands exactly 48 and 144 of batches that last, and passed 200 runs of 200.
- `TestALeadLeavesAHostThatStealsTime` no longer showed a lead returning over healthy links. A new story demands that it stay away while the host steals and for 29 s after, that it return within 4 s more, and that no write or strong read take over 50 ms. The product passed as it was.
