# Bug 325: reads from the store leaked a query node's slots for long reads

State: fixed

Found by: an independent review of durability and erasure, which read a restored collection on a busy machine. ef1d3e8 has the same code.

## How it showed

A lone query for 27,000 vectors, which were only in the object store, waited 20 s and was refused as overloaded.
Each such read cost the node a slot until it restarted. A node has one for every two cores, and with none left it refuses every scan or exact search that takes over 200 ms.

## Cause

A read gives up its slot while it fetches from the store. If it became long while it was listing the rows to fetch, it took a long slot then, and a second after the fetch.

## Fix

A read that has no slot does not change its class.

## Tests

`TestAReadThatBecomesLongDuringAFetchLeaksNoSlot`, in internal/role/query.
