# A mailbox for the read replica's client of the logs

## The problem

A cluster with stateless gateways and 10M rows was offered 6,000 queries a second on about ten contended cores. It answered 5,400, and then 500 to 1,500, while inserts and deletes all timed out.
One read replica had 8,200 goroutines in `WriteForwarded`, and 4,900 of them were queued for the `Follower`'s mutex.

A forwarded write took that lock twice, and so did its dry run. Every feed, reply and barrier needed it too, and joined the end of the queue. A feed waits on the goroutine that reads its connection, so it also stopped every other message from that node.

## The options

- **A bound on forwarded writes** was not built. A failover or a throttled shard rightly holds thousands of them, so their number does not show overload. Each gateway's windows already bound their bytes.
- **Flat combining.** An event goes into a mailbox. Whoever finds the machine free runs all that are waiting, and then one step. Nobody else waits, and a write's outcome is described as it ends, with no second turn.

In the first version, the caller ran one batch and left the rest to a new goroutine. That was slower than the mutex, probably because the new goroutine waited behind all those that the batch had woken.
A caller now runs up to four batches, and after that anyone who posts may take over.

## Measurements

One process had a shard's three replicas, 4,096 goroutines that each wrote a row at a time, and four busy loops. It ran on three cores of a busy machine, and the builds took turns.

| Threads | Build | Writes a second, thousands | Median barrier, ms |
|---|---|---|---|
| 3 | Mutex | 12.7, 13.6, 13.1 | 219, 162, 130 |
| 3 | First version | 10.0, 11.7, 9.7 | 239, 182, 150 |
| 3 | Mutex | 12.6, 15.4 | 81, 164 |
| 3 | **Mailbox** | 13.2, 12.7 | 164, 132 |
| 14 | Mutex | 31.3, 46.6 | 124, 78 |
| 14 | **Mailbox** | 49.7, 68.3 | 72, 48 |

So it gains only where the kernel takes threads off their cores, as it does when nodes share a machine. That was so in the collapse.
A whole cluster on two cores, offered 2,200 queries a second, answered 966 and 571 with the mutex and 830 and 1,351 with the mailbox, which is within that machine's noise.
