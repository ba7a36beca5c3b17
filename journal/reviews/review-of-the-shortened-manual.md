# A review of the shortened manual

Several writers cut `docs/` from about 80,000 words (49c83fc6) to about 37,000. An independent review then read the README and every page beside its old text, and the changes to the architecture and the changelog.
It left out the pages on performance, capacity and the rig. It ran no cluster and no example. Doubtful statements were checked against the code or the commands' help; the others only against the old text.

## What had been lost, and is back

| About | The warning or limit |
|---|---|
| Undoing a takedown | pymilvus's ORM drops `write_condition` when it is given columns, even in 3.0.5. A pasted id is taken as written if the gateway cannot check it in time. A row that begins to match during a delete by filter may stay. A successor needs `deletes_are_bans` and the TTL. Copying must go on after a canary's switch. An export carries no bans |
| Losing data | Going back from the upgrade of ef1d3e8 loses every later write and takedown. `retired-clusters/` must be kept. The last resort for lost bans. Gateways must keep running while a shard is stalled |
| Erasure | The files under `imports/`, a takedown's reason, the feed's deleted rows, and a backup's copy of the audit log. An integer key can be read from its ban |
| Security | A rename brings a collection under another database's grants. A revocation with an unknown outcome must be repeated, and spares calls that have begun. A write token reads the change feed. Slow queries show field names. Who may set a quota |
| Limits and formats | A shard's million retry IDs, `tidewater-first-attempt`, 16-bit vectors in base64 over REST, SSDs from 512 dimensions, and the room that compaction needs |

## What was false or too strong

- "An import undoes no takedown, so it is safe to run again" holds only with the same `--as-of`, and within the horizon.
- The change feed has the writes since it was turned on, and `tidewater audit` the takedowns within its retention.
- The guide to leaving Milvus said that a resent write cannot undo a delete, without the exceptions.
- Compaction's 3 to 4 bytes for each written are a budget, and not its rate. The limit of 1,024 deletes in flight is for each core.
- The remedy for StoreFailing said that writes need all of a shard's replicas. From version 36 a majority will do. The old text had this too.
- Two pages gave different times for the stall of deletes behind a stalled gateway. Only the guarantees now do.
- Two pages sent readers to the page on gateways for "stateless", which it no longer explained. The glossary now has that, and nine other terms that the pages use.

## A gap that the old text had too

After a forced recovery or a promotion, the manual said to send the lost writes again, "the takedowns first". Followed to the letter, that sends a row's insert after its takedown, and a new insert lists the key again.
Both pages now say to leave such inserts out. This was reasoned from the rules, and not tried. The message of `force-recover` still has only the short form.

## Links

A script resolved every `#anchor` in every Markdown file by GitHub's rules, and every path under `docs/` or `journal/` in the other files. None was broken. No house rule checks anchors.

These comments named a page that did not say what they cited, and have since been corrected:

| Where | Names | The fact is in |
|---|---|---|
| `internal/lab/checker/model.go`, `episode_test.go` | `docs/compatibility.md`, for the race of 200 or 250 ms | `docs/guide/retries.md` |
| `internal/lab/checker/workload_retries.go` | The same, for a connection that counts as new for 10 s | No page |
| `internal/storage/ban/ban_test.go` | `docs/capacity.md`, for a benchmark's figures | That page has a few, and links to the rest |
| `test/regression/test_log.py` | `operations.md`, for a returning node's erasure | That page says only that it waits for the node's return |
