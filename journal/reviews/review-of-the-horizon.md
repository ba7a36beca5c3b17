# An independent review of the horizon, pruning, the upgrade and the guard

The reviewer wrote none of the code, read it for holes, and then played them. Each scenario ran once on each build, on real processes with a store in a folder, unless it says otherwise.

## What broke

| Scenario | Result | Bug |
|---|---|---|
| A takedown expires, the horizon is raised, and the late request comes again | It undid the takedown | [293](../bugs/bug-293-raised-horizon.md) |
| A follower is paused while the horizon is raised | It expired the shard's record by the old one | [294](../bugs/bug-294-expiry-by-an-old-horizon.md) |
| A stale publisher is paused within its listing of tombstones, under simulated time | It won a pruned number | [295](../bugs/bug-295-paused-listing-of-tombstones.md) |
| An import is resumed into another collection | It succeeded without the first rows | [296](../bugs/bug-296-import-resumed-into-another-collection.md) |
| Two threads share a pymilvus client, and one relists a key while the other's upsert is lost | The retry put back what had been taken down | [298](../bugs/bug-298-retry-after-another-threads-challenge.md) |

## What held

| Scenario | Result |
|---|---|
| The coordinator, two gateways, a shard's leader and a query node are paused for five minutes, with a horizon of 20 s. About 4,000 views and 1,600 catalogs pass, and their tombstones are deleted | Reads that waited in the paused gateways had all 2,876 rows and none of 1,438 deleted ones, and followed a collection that had been created anew. So did all gateways after a full restart. One waiting create was refused as possibly late |
| Upgrades from ef1d3e8 and 624ed7e after a kill, with three replicas of which one has an empty disk. Seven collections have named and dropped indexes, releases, defaults, nulls and auto IDs | All 70 descriptions and answers were unchanged, also after another restart. Late upserts of keys that the old build had deleted were refused |
| Written keys are thinned, by marks that say that 26 hours have passed | A plain gRPC caller's retries were stopped, and new calls applied. This is `test_retries_after_thinning` |
| 36 deletes by misspelt fields and paths | None removed a row |
| A client has cached a schema in which `status` was dynamic, and the new collection declares it with a default | Its value was stored in the declared field |
| 1,200 imports with one bit flipped, half of them near the footer, in three layouts with page checksums | 949 were refused and 251 gave the right rows. None panicked or stored a wrong row |
| Four goroutines call `InsertNew` while gateways and stream nodes are killed and paused | All 43,420 acknowledged rows were under the keys returned. None was stored twice, and no refused one at all |

Two of the reviewer's own runs misled at first. Forged marks alone left the keys unthinned, since with no gap in log time the old runs were merged with new ones; the test now moves the logs' clocks too, and its marks cover the seals made before that.
And a paused node died of SIGHUP when the shell that had started its test exited.

S3, and SDKs that Tidewater does not know, were only read about in the code.

## Old tests that had been changed

| Test | Finding |
|---|---|
| `TestARetryBearsTheIDsOfEarlierBuilds`, deleted | It also pinned today's IDs, on which stored records depend. That half is back, as `TestACallHasTheSameIDInEveryRelease` |
| The shard's tests of bugs 210 and 241, deleted | Their code has gone, since that upgrade now stops every writer |
| `TestTheProtocolsVersionRisesWithItsMessages`, now a golden file | It sees more changes, but `-update` accepts one without a new version. Only review enforces that rule now |
| A late Node attempt, and rows made for another schema | Their expected results changed with the fixes of bugs 251 and 259. Each is asserted as exactly as before |
| Plain gRPC clients in many tests now send `tidewater-first-attempt` | Their assertions are unchanged |
| The simulator's reads, and the proxy of `test_imports.py` | The same model and assertions judge them |

The other changes to the tests of the API, the stream role, the lab and CI move, rename or add checks.
