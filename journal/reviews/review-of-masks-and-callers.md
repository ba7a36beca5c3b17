# An independent review of masks, ports and callers

It covered bugs 53, 54, 71, 72, 77, 81, 83, 84 and 94, and new cases of 75, 76 and 79. Each cluster shared three cores with its clients.

## Large masks (53, 54)

Nothing broke. While 105,000 of 120,000 sealed rows were deleted in batches of 5,000, and others rewritten, about 2,900 counts, queries,
searches and iterators were checked through two gateways: with integer keys on one shard, and with long string keys on eight.
Meanwhile the index node and a gateway were paused, and query nodes, a gateway and a shard's majority were killed. No answer had a deleted
row or a wrong count, and on one shard no count showed part of a batch. Counts after a `force-recover` were the same before and after sealing.

No test of the gateway failed when it stopped telling the growing side which deletes to honour. `TestBothSidesOfACountHonourTheSameDeletes` now does.

## Callers, with TLS on

An honest client searched and took rows down throughout. These are its slowest calls, from one run each.

| Attack | Token | Slowest | Gateway's peak |
|---|---|---|---|
| None | | 0.1 s | 58 MB |
| 900 connections send settings | none | 8 s, with failures; 0.1 s after the fix of [bug 134](../bugs/bug-134-flood-from-a-stranger.md) | 685 MB; 177 MB |
| 900 connections pipeline REST requests | none | 6 s, with failures; also bug 134 | 287 MB |
| 500 connections reset their calls | none | 0.2 s | 293 MB |
| Connections to both of etcd's ports, without a pause (72) | none | 0.1 s | 65 MB |
| Calls that are reset, or whose replies are unread | read | Up to 7 s, with failures: [bug 135](../bugs/bug-135-flood-with-a-token.md) | 1.4 GB |
| Refusals left unread, until every connection is held to one (71) | read | 0.4 s | 223 MB |
| 16 searches at once, of 64 vectors with an 8 MB list used three times (75) | read | 0.7 s | 1.6 GB |
| 16 deletes at once with that filter (75) | write | 0.5 s | 983 MB |
| Large replies full of characters that JSON escapes, abandoned after 1 s, over gRPC and REST (76, 79) | read | 0.1 s | 437 MB |
| 268 indexes created and dropped in 8 s (94) | admin | 0.1 s | 80 MB |

The loop of bug 94 cannot spin, since each new attempt waits for a newer definition. But each attempt was charged for its parsed request on top
of the last one's. That is fixed, and `TestAReadThatStartsAgainIsChargedOnce` shows it. The fixes of 77, 81, 83 and 84 were only read.

## The tests that moved

The 174 Python tests in test/regression, and their helpers, were compared with the review's originals as syntax trees. They differ only in names, in how ports
are chosen, and in a lock around `npm install`. Each has the bug numbers of the review's list. The runner never reports a skip or an error as a pass, but a
run with skips still exits with 0.
