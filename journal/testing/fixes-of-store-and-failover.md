# A test of the fixes for failed reads, deadlines and failovers

An independent test of the fixes for bugs 2060 to 2065, 2100 to 2102, and 2140 to 2147, on real clusters. It had about 20 minutes.

## Finds

| Bug | Runs that showed it | In the build before the fixes |
|---|---|---|
| [2180](../bugs/bug-2180-repeat-empties-the-live-collection.md) | 5 of 5 | No |
| [2181](../bugs/bug-2181-repeat-deletes-a-relisting-after-a-switch.md) | 5 of 5 | No |
| [2182](../bugs/bug-2182-repeat-misses-the-other-type-of-key.md) | 4 of 4 | Yes |
| [2183](../bugs/bug-2183-repeat-misses-a-collection-made-again.md) | 5 of 5 | The command fails instead |
| [2184](../bugs/bug-2184-long-jobs-give-up-early.md) | 4 of 4 | Yes |
| [2185](../bugs/bug-2185-slow-download-withdraws-a-view.md) | 3 of 3 | Yes |

Every control passed. No case was run under stalls.

After two switches of a name, or a rename and a create, `repeat-takedowns` only names the keys. The guide says that only of a dropped collection.

## What passed

- A backup made after a promotion restored without consent, in five histories. A backup of a collection that the standby never had asked for consent.
- Seven rounds of backup, restore and export gave the right rows beside steady bans, with 5% or 15% of the store's requests refused, reset, cut short or left without a reply.
- Outages of 40 s were waited out at 15 of 19 points in those commands. The others are bug 2184.
- A paused export kept its files through five rewrites of its rows, a second export and the coordinator's restart. The other old files went meanwhile, and its own went afterwards. With a coordinator of 9f9d0494 all files were kept.

## Leads that were not tried

- A hold is renewed only when a chunk is sent, so it may lapse while four regions take over five minutes to read.
- Holds beside iterators, the limit on erasure, a full store, and a gateway of 9f9d0494.
- Listings of many pages, multipart uploads on a narrow link, and merges of many bans in many shards.
- A promotion that is interrupted and run again, a second failover with moved names, and a name's move that the catalog has forgotten.
- A store that was promoted before failovers were recorded. By the code, `repeat-takedowns` refuses it.
