# Independent testers

At b67bba4, independent testers were asked to make the real system lose confirmed data or answer wrongly. They had the code, the promises and the list of known bugs, and wrote none of the fixes.
A find had to repeat on unchanged programs, and pass with its trigger left out. Other testers then attacked each fix. Together with the work on those fixes, that gave [bugs 199 to 266](../bugs/README.md).

**The testers never ran out of finds.** Every one of the fourteen found something, so expect more bugs of these kinds, above all in resent calls and in restores after a rollback or between clusters.

## The first five

| Part | Bugs | What held |
|---|---|---|
| The core: logs, seals, views and reads | 230 to 234, and 237 to 239. All are outages or delays | No lost write or wrong answer in seven runs under faults, five with the tester's own checker |
| A record of clients' calls, checked against the promises | 213, 220, 221, 240 | 66 of [76 runs](promise-checks.md#b67bba4) |
| Clients and connectors | 199, 200, 202 to 206, 208, 219, 222 to 229, 235, 236 | 1,120 random filters over changing rows, and 12,260 writes behind nginx |
| Backup, restore, import, upgrade and the other commands | 209 to 211, 215 to 218, 235, 241 to 243 | Rolling restarts, drains and restores under load on four layouts, and six forced recoveries |
| The newest earlier fixes, of bugs 146, 185, 187, 189, 192 and 197 | 201, 212, 214, 248 | The fixes of 185 and 197. That of 187 too, on weak evidence |

## The attacks on the fixes

| Fixes | New bugs that they had caused | What they had left |
|---|---|---|
| 202 to 208, 210, 220, 235 | 252. The messages had changed without a new version | 249 to 251, 259 |
| 195, 214 | One case of 260 | The rest of 260 |
| 201, 216, 217 | 244, so the fix of 217 was undone | 246 to 248, 253, 254 |
| 199, 200, 209, 211, 212, 215, 219 | 245 | pymilvus had bug 200 too |
| 230 to 234, 237 | 255, and part of 256 | 256 to 258 |
| 222 to 228, 249 to 252 | 261, and part of 262. Bug 208 was reopened, and closed again | The rest of 262 |
| 241, 242, 245 | Another case of 245 | Cases of 241, 243 and 245 |
| 244, 246, 247, 253 | 264 | 266 |
| The corrections to 203, 206, 241, 245, 250, 252, 255, 259 and 261 | 265, and a refusal in 259. Bug 250 was reopened for drops, and closed again | A case of 206 |

The API fuzzer found that the fixes of 222 and 224 had caused bug 263. **Nobody has attacked commit 8646de7,** which has that fix and the last corrections to 206, 250 and 259.

The testers also read the changes to existing tests. They judged two to be weaker, the check of the protocol's version and a case of bug 146, and both were mended. A third went back to its old form with bug 217.
The test of bug 214 no longer requires a Go retry to succeed in its set-up. The six profiles and the check of reads that one tester added to the promise check have had no second reader.

## Leads that nobody has followed

- A leader without the object store may fail every pymilvus write once its tables of recent writes overflow.
- With two query nodes, a compaction's output could be published with one copy just after a restart.
- A gateway that is cut off only from etcd may miss iterators' snapshots.
- `pending_index_rows` did not reach 0 in 30 s under steady writes, though it is the documented sign that an upgrade is done.
- Removing rows from a file before `import --skip` resumes it would skip rows that were never imported.
- The Go client stores a nested `[]byte` as base64, and would write key 0 into a collection with auto IDs.
- Node's vectors of uneven length were once stored shifted, because the batch's total fitted.
- A node without the stream role skips the check for a rolled-back store, and might then delete a log that it had kept.
- A passing error of the store, during the first backup after a rollback, might hide that rollback for good (bug 246).
- Recovery twice took about 12 s after crashes with emptied disks, in a run in which etcd's members started afresh.
