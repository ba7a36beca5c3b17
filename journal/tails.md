# Where the slowest searches came from

On 48 small machines no rate had met the 80 ms limit, and [we blamed](scaling.md) the network and the
barrier. Before paying for the full-size run we built a half-size model with larger machines: three
gateways of 8 cores, four stream and seven query nodes of 4, four shards, 5 to 14 million rows. Each
figure is from one run, as the p99 of five-second intervals.

At 8,000 queries a second the best intervals were now 33 ms strong and 17 bounded, with no change to the
code. So machine size mattered more than anything we had tuned. Two faults of our own remained.

## Writes were slow, and bounded searches were not

At 16,000 a second, strong searches and inserts had a p99 of 110 ms, while bounded searches through the same
gateways had 30. Whatever it was held up feeds and barriers, and nothing else.

| Guess | Test | Result |
|---|---|---|
| The disks | The histogram of syncs | 99% were under 16 ms |
| BBR, whose window is small when round trips jitter | Echoes under BBR and CUBIC side by side, under load | The same: p99 of 9 to 33 ms |
| Other guests on the hosts | Steal time | 9 to 13% on two gateways, but bounded searches would suffer too |
| A lock | Reading what runs under the follower's | Yes |

With each view a gateway forgets two seconds of keys from its mirrors, and it did so under the lock that
every feed, write and barrier takes. The mirrors have locks of their own, so it now does that outside.
Quiet intervals fell from 110 ms to between 42 and 50 strong, and inserts from 108 to 36.

## Half a second, whenever regions were rewritten

Growing rows are filed under each view's cells, and the first search of a view did the filing, while all the
others waited. A row whose region has been rewritten must be routed again, so during compactions every
level had a p99 of 350 to 550 ms. A gateway now files them before it lets searches see the view, on all shards
at once, unless nobody searched the last one. Intervals with compactions then showed 70 to 160 ms, though at
twice the rate, on gateways that were over half busy.

## A wake-up for each reply

A search woke for every node's reply, and that was 43% of the time that goroutines spent waiting for a
processor. It now wakes for the last reply, or for a failure. This went in with the other two, and was not
measured alone.

## What the model could not show

At 16,000 a second it took in 38,000 rows a second, which is its whole catalogue every few minutes. New rows and
popular queries gather in the same cells, so a search met thousands of growing rows, that became half of a
gateway's work, and after two minutes the gateways were saturated. The same writes are a thirtieth as dense
among 300 million rows. We stopped there, rehearsed the faults at 7,000 a second, and went on to full size.
