# Review of the last cures

An independent review of the cures of bugs 1262, 1300 to 1304, 1320 to 1327 and 1340. The reviewer wrote those of bugs 1328 to 1331, so their trials here are not independent.

## Tests that were changed

| Change | Verdict, from reading |
|---|---|
| `test_what_is_no_takedown_stops_no_switch` lists key 1 again | As strict. It had asserted bug 1320's loss, and new cases demand the refusal |
| `TestWhoseTakedownsANameHas`, in a switch back | Stricter: one more tenure counts |
| `test_copy_without_a_stamp_is_compared_in_every_field` | Stricter in what the switch refuses, and it keeps the old refusal. Its last copy now gives the vectors, so it no longer shows that a partial copy keeps them. That is now refused, which bug 1322's case demands |
| `settles_at` also reads `output.log` | As strict. The log only ends a wait, and the rows are asserted as before |
| `TestAnUpsertInheritsFromTheRowsAtItsPlaceInTheLog`, and the test of tallies | Only signatures changed |
| The reader's test shop records its regions' lengths | As strict. No assertion changed |
| The model of takedowns has two more steps, and keeps copies past a drop | Stricter. Every seed's history differs, and no minimum was lowered |
| `TestARetryOfAnEarlierDeleteSparesAnImportedRow` gives `as_of` | As strict. The import needs that to list the deleted key, and the retry is checked as before |
| The console's test bans key 2 in place of 7 | It expects the same text. It no longer shows the page for a key that never had a row |

The other changes only add cases, or bring golden files up to date.

## Trials, each run once

| Cure | Tried with | Result |
|---|---|---|
| 1262, 1301 | Stateless gateways, an alias, a partition, a TTL, then an export and a restore of the forced collection | Right |
| 1300 | Stateless gateways, an alias of a restored copy, an expired row, a delete during the read | Right |
| 1302 | Stateless gateways, an alias of the dropped collection, a restore | Right |
| 1304 | Stateless gateways, an alias, a ban | Right |
| 1320 | Stateless gateways, a dropped partition, a purge, a delete by filter, a ban and a lift, restored holders, a delete from before the alias | Right |
| 1321, 1331 | Stateless gateways, string IDs, a ban, a partition key, a TTL, a rename, a restore, a bulk import, a killed leader, an absent store | Finds 1 to 3 |
| 1322 | Stateless gateways, a restored successor, a ban, a canary | Right |
| 1323 | Stateless gateways, a lifted ban, a dropped partition, a delete by filter, imports into both collections | Right |
| 1324 | Stateless gateways, a dropped partition, a lifted ban, an expiry, a dropped alias, a rename, a restore | Find 4 |
| 1327 | Stateless gateways, a rename, a ban | Right |
| 1340 | Stateless gateways, a ban, partitions, a filter, a TTL, a restore, an alias; 150,000 rows | No long row was missed |

## Finds

1. After a restore or a bulk import, an import with auto IDs added all its rows again ([bug 1332](../bugs/bug-1332-import-after-a-restore-repeats-rows.md)).
2. No further dense vector could be imported from JSON ([bug 1333](../bugs/bug-1333-further-vector-from-json.md)).
3. With auto IDs, a taken-down row returns if it is changed, or goes to a new collection ([bug 1334](../bugs/bug-1334-auto-id-row-returns-as-another.md)). This one was reasoned first.
4. The protection after an original's drop is narrower than the documents said. It ends if the successor is restored or has no alias, and leaves out expired rows.
   Nor is a copy checked against a holder from before its original. Each is [bug 1325](../bugs/bug-1325-late-copy-with-no-original.md)'s pair of histories, so only the documents changed.

## Not tried

Other faults during these trials, a slow store, erasure, and a cluster of mixed versions. Bug 1304's remainder is still without a case.
