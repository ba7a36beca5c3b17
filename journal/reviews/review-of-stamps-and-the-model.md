# Review of the stamps and the model

An independent review of the row stamps, late copies, returned deletes and the model of takedowns. It ran on a merge of those cures made shortly before they landed, and fixed nothing.

## The model test

All 60 histories passed, in 19 to 79 s each on crowded cores: five rounds of the four default seeds, and seeds 1260 to 1299. The first five had neither the vouching stamps nor the cure of bug 877.

## Tests that were changed

| Change | Verdict, from reading |
|---|---|
| The soak allows two files for each extra seal | Sound. It replaces ca3a802a's flat 64 and its allowance for pace. It is capped at a doubling of the seals, and old files and bases get none |
| `TestARestoreFollowsTheWholeLineage` | As strict under the new rule. It demands that exactly key 99 is held, and keeps every later check |
| The oracle lets a restore hold a relisted row | It cannot hide an undone takedown. It would miss a needless hold of a key that a related collection once lost |
| The oracle allows for a repeated takedown | The key must be absent already, and be named with status 3. The allowance lasts for the rest of the history, which is longer than it needs |
| The model ends its copies before their original | A known issue is left out. It also sends no plain copy after a takedown in the copy's own collection, so only regression cases cover bug 1062 |
| The fixes of bugs 1100 to 1103 and 1220 to 1222 | No fault found |

## Finds, each seen once

1. **A late plain copy revives a row that expired only in the successor.** Switch, edit the row's `ttl_field` through the alias so that it expires, and upsert the old row to the successor's own name. The guide says that this is refused. A conditional copy did not revive it.
2. **A stamp vouches for a field that the original gains later.** The successor declares `stock`, and a row is copied with a null. The old collection then gains `stock` with a default of 5. The switch passes, and the 5 becomes a null.
3. **An old export overrules a returning replica's deletes.** Export, force a recovery past replicas that still run, delete there, import the export in the new log, and heal. The import counts as a listing, so the rows stay. It takes a false `--destroyed`.
4. **The guide's `copy()` is refused** once a row has lost a dynamic field that the successor declares. That is bug 815's cure, and the error names the field, but the recipe does not show the null to give.

## What else was tried

Of 23 cases, the run printed only the failures, and was ended after 200 s. So these showed no failure, but one or more may not have finished:
a schema with the most fields, late copies after a delete by filter or a drop of a partition, a switch back, a restored successor, a stale import into a successor,
a cluster mixed with ca3a802a before and after the raise, and returned deletes with partitions, a TTL, an import and a restore.

No hidden field showed in queries, searches, descriptions, REST or the console, with mirrors. Late copies of banned keys and the import of a backup's own files were not reached, through faults in the cases. Stateless gateways are covered only by the model.
