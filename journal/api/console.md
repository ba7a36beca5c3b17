# A console with history

## The problem

A new user's trial found the console's search results unreadable: keys wrapped in mid-number, and all fields ran together in one cell.
Charts had no axes and began again at each reload, because the browser worked them out from successive polls. Someone on call opens the page after the trouble has begun.

## Where the history lives

These were weighed by reasoning, and only the last was built.

| Option | Verdict |
|---|---|
| The browser's storage | It survives a reload, but has nothing from before the page was first opened |
| Query the operator's Prometheus | It needs an address and credentials, and a trial cluster has none |
| The coordinator polls every node | It sends messages to hundreds of gateways while nobody is looking, and loses everything at a failover, which is when it is wanted |
| **Each node keeps an hour of its own, and a console adds them up when asked** | Chosen. No messages while idle. A node that stops takes its part along, and the page says so |

A node records differences for each 5 s step, aligned to the wall clock, so a restart bends no total. It keeps whole histograms, because percentiles cannot be added.
Only gateways, stream nodes and meta nodes record, since the others have none of the charts' metrics.

## The page

It stays plain JavaScript modules with no build step, so that `go install` gives a working console. Types are in JSDoc, and `make lint` checks them.
Forms and links reload the page, which keeps all state in the address and lets the browser test visit each view by its URL.
