# An independent test of the last fixes

The build was a04eb757. The subject was the changes since d592e6c5: read first, and then run for about four minutes.

## Finds

| Bug | What happens | Before all of that day's fixes |
|---|---|---|
| 2218 | An import undoes a takedown, after a namesake's truncate under a fast clock and a change in the number of shards | Absent |
| 2210 | A versioned delete that is forwarded back removes a newer row | The same |
| 2211 | `repeat-takedowns` empties an alias, and stops the switch that it asks for | The same |
| 2212 | A canary that the primary moved hides the takedowns under another alias | No heir was reached |
| 2213 | `repeat-takedowns` misses a name that was renamed there and dropped here | The command failed |
| 2214 | A copier that wakes after the promotion leaves rows that a drop does not erase | The same |
| 2217 | A row that a forwarded delete has spared stops the last switch | Not tried |
| 2215 | A revocation also removes the grant on the name's last holder | The same |
| 2216 | A revocation on a dropped collection stops plain gRPC's grant on the cluster | Absent |

Each case failed in five runs of five, and each control passed five. All also ran once under stalls. The earlier build had one run of each.

## What else was run, once each

- All 27 histories of takedowns and truncates over three holders of a name. With right clocks the import was exact. With fast ones it found bug 2218, and left out keys whose takedown a later truncate had followed, as the earlier build does.
- Fifteen rounds of a delete, a drop, a create and `--as-of now`. No key was left out.
- 1,500 shuffled and repeated events from ten threads, with deletes under the old alias and upserts under the canary. Every key ended at its highest version.
- Forwarded versioned deletes of banned, taken down and absent keys, of 16,384 keys, and of 4,000 rows of 40 KB.
- Twelve revocations by pymilvus and REST, through aliases that moved and names that were reused. None was skipped or refused.
- Thirty Parquet files with `DELTA_BYTE_ARRAY`, in both versions of pages and five codecs, with nulls and lists. All were read rightly.
- A repeated truncate in a collection that still forwards its takedowns. The successor kept its rows.

The fixes of bugs 2004, 2021, 2184, 2194, 2195 and 2206 were only read.

## Leads

- An unknown SDK may be unable to grant on any name that was ever dropped or moved, unless it sends a retry ID.
- pymilvus 2.4's repeat of a grant or a change of password under its retry ID counts as undated in the third step, and may apply again.
- A proxy's copy of plain gRPC's change of password now undoes a later change.
- A late copier may also store files and log segments of collections that the standby has.
- `repeat-takedowns` says nothing of an heir that is being restored.
