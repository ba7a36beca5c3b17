# Bug 2120: An overload of searches refuses takedowns that name a partition

State: open

Found by: an independent test of early elections, seals from node to node, pacing and refusals. 9f9d0494 has it too.

## How it showed

With no fault, searches arrived at three times the rate that the query nodes could answer. Of 25 deletes of one key in a named partition, 21 were refused with "this gateway has more searches waiting than the cluster can answer", as were 15 of 25 by a key and a condition. Two more in a partition ended as "outcome unknown".
Plain deletes and bans by key all succeeded. It did not show with stateless gateways.

Promise 13 says that deletes have capacity that nothing else can use, and [the manual](../../docs/operate/disks-and-overload.md#past-saturation) says that this error refuses only searches and gets.

## Cause

Such a delete [reads its rows](../../internal/api/ops/delete_filter.go) first, and one in a partition reads again afterwards. Nothing marks those reads as a takedown's.
So [`planSearch`](../../internal/cluster/reader/machine.go) has each of them join the searches' queue, whose limit refuses it as it would a get.

## Fix

None yet. A mark on a takedown's reads could let them pass that queue, since the deletes' own budget bounds them.

## Tests

`test_an_overload_of_searches_refuses_no_takedown_in_a_partition`. Its control sends 20 searches a second.
