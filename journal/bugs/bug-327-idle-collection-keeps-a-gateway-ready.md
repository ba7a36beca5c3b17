# Bug 327: an idle collection kept a gateway ready while it was cut off

State: fixed

Found by: the promise check, as P66 in `takedowns` 153372. It was never released.

## How it showed

All of a gateway's packets were dropped for 6 s. It answered nothing, and said that it was ready throughout, so a load balancer would have kept sending it clients.

## Cause

A gateway is ready if it can read some collection, and no other gateway says that it can read the rest. An idle collection follows no log, and counted as readable.
The drills had left several behind, and a gateway that is cut off hears from no other.

The same guess misled other gateways. One whose copy was idle said that it could read a collection that was down for all, so the one that asked became unready.

## Fix

While a collection is down and only idle ones are available, each check wakes up to eight. The gateway is unready unless one follows its logs by the next check.
A gateway that is asked about an idle collection wakes it, and names it only once it follows its logs.

Simply not counting idle collections would have made every gateway unready when the only busy collection lost its majority.
A gateway whose collections are all idle still learns that it is cut off only from its next call.

## Tests

`TestAnIdleCollectionDoesNotKeepAGatewayReady`, in test/operations.
