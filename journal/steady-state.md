# Queries a core, in a steady state

The profiles of gateways and query nodes were flat, so the gains had to come from costs that are spread
over everything, which a Go profile does not show.

## The monitor thread

The kernel's own accounts, thread by thread, showed one thread of every node waking 2,300 to 5,500 times a second. It was Go's
monitor, which naps for 20 µs at a time after each spell of idleness. At 5,000 queries/s it took 124 ms of each second on a gateway,
78 on a query node and 47 on a shard's leader: a tenth, a tenth and a fifth of their CPU. With a timer slack of 1 ms it took 25, 22 and 14.

## Huge pages for the heap

With two gateways side by side under one load, gathering one's heap into huge pages took it from 2% dearer than the other to 8% cheaper.
