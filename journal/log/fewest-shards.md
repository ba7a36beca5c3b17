# How many shards and read replicas

## The problem

A leader sends each row to two followers and every read replica. When a node fails, another inherits its lead, and two leads must then fit one link. The machines of [the full load](../performance/full-load-with-headroom.md) could send 130 to 200 MB/s.
More shards spread that traffic, but each costs rounds and messages whatever it carries, and a strong read waits for the slowest leader. The default was a third of the stream nodes, which is 16 on 48 machines.

## The budget

This is arithmetic. 60,000 rows of 128 dimensions are 32 MB/s, and 30,000 of 768 are 94. A lead sends that × (2 + read replicas) ÷ shards.

| Read replicas | Narrow rows: all leads send, MB/s | Shards for two leads in 130, and in 200 MB/s | Wide rows: all leads send | Shards likewise |
|--:|--:|---|--:|---|
| 3 | 162 | 3, 2 | 470 | 8, 5 |
| 4 | 194 | 3, 2 | 564 | 9, 6 |
| 6 | 259 | 4, 3 | 752 | 12, 8 |
| 9 | 356 | 6, 4 | 1,034 | 16, 11 |

With three stream nodes for each shard, no node has two replicas and none can inherit a second lead. Half as many shards will then do.

## Fewer copies, and fewer bytes

None of these was built.

| Option | Why not |
|---|---|
| Three or four read replicas at most | It saves one shard of four. Three on stream nodes [ran out of processor time](../performance/steady-full-load.md) at the full load, and with five or six gateways it would add a round trip to each search and 50 ms to each delete |
| Two bytes for each element in the feed | Exact searches, gets and edits of growing rows need the originals. Vectors are 95% of a narrow row's bytes, so nothing else is worth trimming |
| Followers feed the read replicas | A follower hears of a commit one hop after its leader, so every delete would take that hop, and a stalled follower would stall the replicas that it feeds |
| Followers pass rows on before they commit, and the leader sends only the commit | It adds no hop, but the leader must notice a stalled follower and send the rows itself. All nodes together send as much as before |

## The choice

The default is [the fewest shards](../../internal/role/gateway/shards.go) for which two leads fit 130 MB/s at the full load, with six read replicas or as many as there are. It is still at most a third of the stream nodes, so clusters of up to 14 get what they did.
A row counts as 128 dimensions at least, since the count is fixed for good and the schema does not say how large its fields will be.

An earlier prototype measured what a shard costs: on six stream nodes, one shard in place of six took their busy cores from 1.45 to 0.50. With a node stopped for 150 ms every 2 s, it took the strong p99 from 147 ms to 60. Each is one run.

## As built at cluster version 38

These details were in the operator's manual, which now keeps only what an operator acts on.

Start the stream nodes before you create a collection, because its shard count is fixed then. Unless `shards_num` says, it is the fewest
for which two leads fit a link of 130 MB/s at the full load, and at most a third of the stream nodes. That is 4 for up to 128 dimensions, and 12 from 384. A leader sends each row to
two followers and every read replica, so ask for more if rows have large fields, and for fewer on a faster network: each shard costs processor time, and strong reads wait for the slowest.
The other roles can be added at any time, and take their share unasked.

A collection's shards share 256 MiB of unsealed writes on one machine, and 512 MiB more for each further machine, up to
1 GiB for each of four cores of a stream node. Each gets between 128 MiB and 1 GiB. A bulk load fills that. Allow 2.7 times a shard's part for each replica on a stream
node, and 2.7 times the whole on each read replica, or 3 times if it is searched meanwhile. On several machines it wants four shards or more, and with S3 4 GiB a core on index nodes.
