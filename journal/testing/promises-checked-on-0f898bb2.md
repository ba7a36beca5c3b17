# The promises, checked on 0f898bb2

An independent test of the core found 15 promises broken. 145 held, and 40 were not checked. It found bugs 810 to 820.
P1 to P140 have the numbers of [the list of promises](../../test/promises/promises.md). P201 and up come from an independent review of 9c5d3a5.

"Held" means that these runs saw no breach. It need not cover every clause, and [open bugs](../bugs/README.md) that were not tried again still break some of those promises.
Everything ran on four cores of a busy machine. Cuts and the store's faults were failpoints, and no machine lost power.

## Recorded runs

Each profile of [the promise check](../../test/promises/README.md) ran once, with 60 s of faults (40 s for `erasure`, `callers`, `stateless-markets` and `stateless-retries`).

| Profile | Seed | Calls | Faults | Result |
|---|---|---|---|---|
| `auto` | 219244 | 13,061 | 13 | Failed: the machine was too busy to judge some times. No rule was broken |
| `bans-operations` | 466629 | 29,033 | 4 | Broke P57 (bug 820) |
| `bulk` | 110727 | 11,763 | 17 | Held |
| `callers` | 620591 | 16,573 | 13 | Held |
| `catalog` | 239419 | 13,464 | 14 | Held |
| `damage` | 114627 | 21,055 | 18 | Held |
| `durability` | 961039 | 28,535 | 12 | Held |
| `erasure` | 923582 | 35,237 | 24 | Held |
| `harsh` | 747392 | 12,557 | 8 | Held |
| `keepers-harsh` | 502410 | 8,975 | 9 | Held |
| `operations` | 538057 | 11,923 | 7 | Held |
| `query-disks` | 322993 | 11,045 | 14 | Held |
| `security` | 21667 | 17,974 | 14 | Held |
| `spares` | 385483 | 10,553 | 6 | Held |
| `stateless-edits` | 487769 | 8,971 | 11 | Held |
| `stateless-idle` | 318294 | 9,144 | 11 | Failed: the machine was too busy to judge some times. No rule was broken |
| `stateless-markets` | 936287 | 12,405 | 11 | Failed P76, and so P137: 14 deletes that named a partition were refused, as the fix of bug 489 intends. Two times could not be judged |
| `stateless-retries` | 614762 | 9,046 | 9 | Held |
| `stateless-shops` | 697611 | 10,500 | 11 | Failed: the machine was too busy to judge some times. No rule was broken |
| `takedowns` | 258251 | 20,596 | 17 | Failed: the drill of resent removals could not set its scene. No rule was broken |
| `retries` | 451546 | 0 | 0 | The cluster did not start. The cause is unknown, since no log was kept |
| `network` | 250379 | 0 | 0 | Could not run without `nft` |

A separate record had its own load and checker. Six REST clients upserted, edited, deleted, banned and lifted their own keys, while TTLs, fields and partitions changed.
Each query and exact search was compared with the states that its keys could have, and again after every node was killed. Nothing was wrong in two runs of 120 s.

| Gateways | Succeeded | Refused | Unknown | Kills | Kills of all | Pauses | Cuts | Faults of the store |
|---|---|---|---|---|---|---|---|---|
| With read replicas | 13,392 | 2,723 | 23 | 2 | 3 | 3 | 6 | 5 |
| Stateless | 11,627 | 2,676 | 38 | 7 | 5 | 3 | 4 | 4 |

## Recent fixes

| Fix | Result |
|---|---|
| 645 | Two variations fail (812), and ten held. One, with a dropped alias, could not be set up |
| 647, 725 | A gateway that is slightly off follows a jump (811) |
| 732 | Elections took under 0.5 s after an earlier outage or pause. With no store at all, see 819 |
| 742 | A copy still expires early (816). A restore kept the rows |
| 743 | A spare alias counts as a switch back (810) |
| 744 | The field is kept, but its values are lost (814) |
| 786 | Two variations fail (818) |
| 800 | 2,117 random `contains` filters agreed with an oracle. Another 283 were refused, and not examined |
| 646, 726, 731, 733, 740, 741, 745, 785 | Not run. Reading found nothing, and for 731 and 785 covered only the journal |

## Each promise

A row that does not count judgments is a direct probe. It ran once, on gateways with read replicas, unless it says otherwise.

| Promise | Result | How |
|---|---|---|
| P1 | held | Judged 6 times in `durability` |
| P2 | held | Judged 59 times in 20 runs |
| P3 | held | Judged 306 times in 20 runs |
| P4 | held | Judged 64 times in `auto` |
| P5 | **broken** | Bug 812 |
| P6 | held | Judged 355,671 times in 20 runs |
| P7 | **broken** | Bug 812 |
| P8 | held | Judged 170,718 times in 20 runs |
| P9 | held | Judged 92,872 times in 20 runs |
| P10 | held | Judged 153 times in `bulk` |
| P11 | held | Judged 2,453 times in `auto` |
| P12 | held | Judged 82 times in 17 runs |
| P13 | held | Judged once in `durability` |
| P14 | **broken** | Bugs 810, 811, 816 |
| P15 | held | Judged 52,388 times in 20 runs |
| P16 | held | Judged 23,919 times in 20 runs |
| P17 | held | Judged 258,542 times in 20 runs |
| P18 | held | Judged 19,963 times in 20 runs |
| P19 | held | Judged 40,302 times in 20 runs |
| P20 | held | Judged 177,396 times in 20 runs |
| P21 | held | Judged 1,707,086 times in 20 runs |
| P22 | held | Judged 8,016 times in 20 runs |
| P23 | held | Judged 1,109 times in 20 runs |
| P24 | held | Judged 5,214 times in 20 runs |
| P25 | held | Judged 128,575 times in 20 runs |
| P26 | held | Judged 182,569 times in 20 runs |
| P27 | held | Judged 203,759 times in 20 runs |
| P28 | **broken** | Bugs 814, 815, 817 |
| P29 | held | Judged 166,375 times in 20 runs |
| P30 | held | Judged 2,751 times in 20 runs |
| P31 | held | Judged 18,697 times in 20 runs |
| P32 | held | Judged 97,666 times in 20 runs |
| P33 | held | Judged 52,792 times in 20 runs |
| P34 | held | Judged 976 times in 15 runs |
| P35 | not checked | No run or probe covered it |
| P36 | held | Judged 46 times in 20 runs |
| P37 | not checked | No run or probe covered it |
| P38 | held | Judged 2,483 times in 20 runs |
| P39 | held | Judged 170,723 times in 20 runs |
| P40 | held | Judged 170,044 times in 20 runs |
| P41 | held | Judged 190 times in 20 runs |
| P42 | held | Judged 181 times in 20 runs |
| P43 | held | Judged 4 times in `takedowns` |
| P44 | held | Judged 89 times in 20 runs |
| P45 | not checked | No run or probe covered it |
| P46 | **broken** | Bug 811 |
| P47 | held | Judged 448 times in 3 runs |
| P48 | held | Judged 892 times in `catalog`, `harsh` |
| P49 | not checked | Its drill could not set its scene |
| P50 | held | Judged 3 times in `takedowns` |
| P51 | held | Judged 14 times in `erasure` |
| P52 | held | Judged 216 times in 14 runs |
| P53 | **broken** | Bug 819 |
| P54 | held | Judged 108 times in 14 runs |
| P55 | held | Judged 37 times in 14 runs |
| P56 | not checked | No run or probe covered it |
| P57 | **broken** | Bug 820 (time only) |
| P58 | **broken** | Bug 819 |
| P59 | not checked | No run or probe covered it |
| P60 | held | A leader was killed after 6.4 million deletes, unsealed and then sealed. Reads resumed in 0.41 and 0.33 s. No handover |
| P61 | held | Judged 2 times in `stateless-edits`, `stateless-shops` |
| P62 | **broken** | Bug 811 |
| P63 | held | Judged once in `damage` |
| P64 | held | Judged once in `durability` |
| P65 | not checked | No run or probe covered it |
| P66 | held | Judged 604 times in 20 runs |
| P67 | held | Judged 8 times in `callers` |
| P68 | held | Judged once in `durability` |
| P69 | held | Judged 6 times in `damage` |
| P70 | held | A change of metric, truncate, drop and restore of 100,000 rows, in both layouts. Another collection's calls took at most 0.17 s |
| P71 | held | Judged 227 times in 20 runs |
| P72 | held | Judged 3 times in `callers` |
| P73 | held | Judged 3 times in `callers` |
| P74 | held | Judged 3 times in `callers` |
| P75 | not checked | No run or probe covered it |
| P76 | held | The check failed it only for the intended refusals in `stateless-markets` |
| P77 | held | Judged 15,101 times in 20 runs |
| P78 | held | Judged 13 times in `callers`, `damage` |
| P79 | held | Judged 16,600 times in 20 runs |
| P80 | held | Judged 170,718 times in 20 runs |
| P81 | held | Creating twice, a release and a load |
| P82 | held | Judged once in `callers` |
| P83 | held | Judged 3 times in `security` |
| P84 | held | Judged 2 times in `security` |
| P85 | held | Judged once in `security` |
| P86 | held | Judged 2 times in `security` |
| P87 | held | Only that it has no cgo. This build, from a linked worktree, says "commit unknown" |
| P88 | held | A stopped cluster resumed with its rows and one more node |
| P89 | held | Replicas were in three zones, after a replacement too. Two zones gave `zone_risk` |
| P91 | held | `check-store` passed a folder and a mock of S3, and failed a mock that overwrites. No MinIO or SeaweedFS |
| P92 | held | Judged once in `spares` |
| P93 | held | Judged 3 times in `bans-operations`, `operations` |
| P94 | held | Judged 20 times in `bans-operations`, `operations` |
| P95 | held | Judged once in `damage` |
| P96 | held | Judged 29 times in 5 runs |
| P97 | held | Judged once in `takedowns` |
| P98 | not checked | No run or probe covered it |
| P99 | held | Judged once in `damage` |
| P100 | not checked | It needs idle cores |
| P101 | not checked | It needs hundreds of machines |
| P102 | not checked | No run or probe covered it |
| P103 | **broken** | Bug 818 |
| P104 | held | Judged 1,699 times in 4 runs |
| P105 | held | Judged 1,430 times in `bans-operations` |
| P106 | held | Judged 980 times in `bans-operations` |
| P107 | held | Judged 4,899 times in `bans-operations` |
| P108 | not checked | No run or probe covered it |
| P109 | held | Sealed and unsealed bans outlived the loss of all three logs, in both layouts. The second sentence was not tried |
| P110 | held | Judged 1,080 times in `bans-operations` |
| P111 | held | Partial and refused calls, and future and foreign snapshots |
| P112 | held | Judged 2 times in `auto`, `durability` |
| P113 | held | Two shoppers' ten pages each, beside inserts |
| P114 | held | Judged 13 times in 4 runs |
| P115 | not checked | No run or probe covered it |
| P116 | held | Ten minutes of churn, with a horizon of 10 s and erasure in 60 s. The store stayed at 6 to 11 MiB, and logs and etcd were level. Memory rose from 615 to 713 MiB, which does not show that it levels off |
| P117 | not checked | No Java client was run |
| P118 | held | 13 misspelt filters and a ban were refused |
| P119 | not checked | No run or probe covered it |
| P120 | held | One flipped bit stopped an import before any row. `--skip` was not tried |
| P121 | held | Judged 6,786 times in 3 runs |
| P123 | not checked | It needs a load that builds up debt |
| P124 | held | Judged 759 times in 3 runs |
| P125 | **broken** | Bug 810 |
| P126 | held | Judged 84 times in `stateless-idle`, `stateless-shops` |
| P127 | held | Judged 3,208 times in `stateless-idle`, `stateless-shops` |
| P128 | **broken** | Bug 818 |
| P129 | not checked | No run or probe covered it |
| P130 | held | Judged 2,784 times in `stateless-idle`, `stateless-shops` |
| P131 | held | Judged 13,216 times in `stateless-idle`, `stateless-shops` |
| P132 | held | Judged 376 times in `stateless-markets` |
| P133 | held | Judged 10,112 times in `stateless-idle`, `stateless-shops` |
| P134 | held | Judged 13,482 times in 3 runs |
| P135 | held | Judged 791 times in 3 runs |
| P136 | held | Judged 16,812 times in 3 runs |
| P137 | held | Five stateless profiles and the separate record, but for those same refusals |
| P138 | held | Judged once in `query-disks` |
| P139 | held | Judged once in `query-disks` |
| P140 | held | Judged once in `stateless-idle` |
| P201 | **broken** | Bugs 810, 818 |
| P202 | held | In the separate record, strong reads had every earlier write |
| P203 | held | Every cluster ran with no GPU or internet, nearly all on a folder |
| P204 | not checked | It describes the design |
| P205 | held | Bounded reads just after a paused read replica woke, and in the separate record |
| P206 | held | Only that no read answered early, in the records with pauses. Times were judged as P52 |
| P207 | held | Judged 255 times in `stateless-markets` |
| P208 | held | 100 Node reads of four kinds saw a write just made through the other gateway, in both layouts |
| P209 | not checked | No run or probe covered it |
| P210 | held | Five ids with a backslash |
| P211 | held | Showing, setting, and the lower limit |
| P212 | held | Only that a lifted `banId` is refused when it is used again |
| P213 | held | Only that a truncate, or a delete that matches nothing, bans nothing |
| P214 | not checked | No run or probe covered it |
| P215 | held | Judged 410 times in `stateless-markets` |
| P216 | held | Judged 122 times in `stateless-markets` |
| P217 | not checked | No run or probe covered it |
| P218 | not checked | No run or probe covered it |
| P219 | held | Moves, the limit and a quota |
| P220 | held | Compared before and after a truncate |
| P221 | held | Judged 252 times in `stateless-markets` |
| P222 | held | Counts, and four calls that must be refused |
| P223 | not checked | No run or probe covered it |
| P224 | **broken** | Bug 816 |
| P225 | not checked | No run or probe covered it |
| P226 | not checked | No run or probe covered it |
| P227 | held | pymilvus's pages alternated between gateways. They were whole and in order, amid equal scores too |
| P228 | not checked | No run or probe covered it |
| P229 | held | Judged 641 times in `stateless-markets` |
| P230 | held | Judged 718 times in `stateless-markets` |
| P231 | held | Judged 604 times in `stateless-markets` |
| P232 | held | Judged 515 times in `stateless-markets` |
| P233 | held | Judged 250 times in `stateless-markets` |
| P234 | held | Judged 247 times in `stateless-markets` |
| P235 | not checked | No run or probe covered it |
| P236 | held | Judged 592 times in `stateless-markets` |
| P237 | not checked | No run or probe covered it |
| P238 | not checked | No run or probe covered it |
| P239 | held | 16,702 reads by six goroutines, half after `Observe`, under 28 kills and pauses, in both layouts |
| P240 | held | 16,702 rows by `InsertNew` in those runs, 18 of unknown outcome. `DeleteWhere` and `BanWhere` were not tried |
| P241 | held | 17 awkward values. A float of 2^60 in a dynamic field comes back as 1152921504606847000, which is equal only as a float. `Compact` returned, but files were not searched |
| P242 | held | A paused gateway held up two of 30 deletes, by 0.5 and 0.3 s. A paused stream node held one up by at most 1.4 s |
| P243 | held | With sealing stopped, large deletes were refused after 5 s. Those of 64 keys, and a ban, were taken |
| P244 | held | An idle shard's dead leader was replaced in 13 s, with no call |
| P245 | not checked | No run or probe covered it |
| P246 | not checked | No run or probe covered it |
| P247 | not checked | No run or probe covered it |
| P248 | held | A batch was held up for 1 s, and spared the delete that overtook it |
| P249 | not checked | No run or probe covered it |
| P250 | not checked | No run or probe covered it |
| P251 | not checked | No run or probe covered it |
| P252 | **broken** | 47 deletes and bans during a restore. Four were missed, all 56 to 189 ms after its printed timestamp (bug 805) |
| P253 | held | Only that a node without the variable takes no failpoint |
| P254 | held | It took 35 s |
| P255 | held | Flushes on a mock of S3 took at most 8.1 s with each of seven nodes paused or cut from the store. No slow node or silent endpoint |
| P256 | held | All four refusals, with the folders unchanged. `wrong_store` was not tried |
| P257 | held | It passed a cluster in which a node was killed. It was given no faulty one |
| P258 | not checked | No run or probe covered it |
| P259 | not checked | No run or probe covered it |
| P260 | not checked | No run or probe covered it |
| P261 | not checked | No run or probe covered it |
| P262 | held | 200 on every node, and 503 from a gateway with no stream nodes |
