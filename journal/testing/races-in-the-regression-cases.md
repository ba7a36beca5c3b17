# Races in the regression cases

CI runs each case once, about ten at a time. After [two threads were given one child](flaky-tests.md#two-threads-with-one-child), we read the harness for more races.
We also read the new cases, those of open bugs, and the others that use threads, sleeps, signals, faults or the store's files.

## Mended

None of these was seen to fail a run. No assertion, limit, workload or seed has changed.

| Place | How it could fail | Change |
|---|---|---|
| `give_new_address` | It tried four ports in the gateways' range, and ignored the claims. Another case's port looks free while its gateway is starting or killed. Whichever process came second could not listen, so any case could be the victim | It claims them with `free_ports` |
| `machines` | It tried ports from 5000 to 6999 without a claim. Two copies of its case could choose the same ones, though CI runs only one | The same |
| `Cluster.alive` | It looked up a killed node's ID. Where there are only 32,768, another case's process or thread can have it by then. The node would not be started again, or `stop_all` would kill the stranger | A node that `kill` has ended counts as dead until `start` |

`test_harness.py` has a case for the first and the last. Both fail without the change.

## Suspected, and left alone

| Guess | What we found |
|---|---|
| A bounded search just after an insert misses it | None of 150 did, nor any of 150 search iterators. No promise says so, and `test_stalled_bodies_block_nobody` and the search iterator in `test_expiry.py` rely on it |
| A merge removes a file of takedowns that a case has listed | With the default horizon, the first merge comes after 10 minutes |
| A merge of bans brings back the file that bug 497's case removes | A merge needs four files. That case had two, in three runs of three |
| The store removes an empty folder while a case walks it | It does remove them, but 21,156 walks of a quiet cluster's store met no error |
| `cluster.json` is read half written | It is renamed into place |
| Two cases install a client at once | Each install by pip or npm holds a lock |
| A node runs on after `SIGSTOP` | Its last thread took at least 6 ms to stop in the slowest of 300 trials. The cases of brief stalls send their delete 80 ms after the insert, and we found no order in which they fail |
