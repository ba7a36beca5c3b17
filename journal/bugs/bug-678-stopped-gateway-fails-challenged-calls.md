# Bug 678: Stopping a gateway with SIGTERM fails pymilvus's challenged calls, even at other gateways

State: fixed

Found by: an independent test of the operator's tools.

## How it showed

pymilvus clients of gateway-1 list deleted keys again, with no retry IDs. When gateway-2 is stopped, the calls that are being challenged fail about 4 s later with `outcome unknown`. So does a second takedown of a relisted key.
A rolling upgrade under load failed such calls in both layouts of gateways.

## Cause

`homeOf` keeps a client's challenges in the memory of one gateway, which hands none over when it stops. A call whose record is lost returns after a longer backoff, and is taken for a retry.

## Fix

A stopping gateway refuses new challenges, and runs on until those that it keeps have ended. A gateway that is refused asks the next in the client's ranking.
A gateway that joined took over clients without their records in the same way. A challenge now stays where it began.
Handing the records over was not built. It needs a new message, which could not be used during a rolling upgrade.

## Tests

`test_relisting_outlasts_a_polite_stop_of_another_gateway`.
Also `TestAStoppingGatewayFinishesItsChallengesAndBeginsNoOthers`.

## Cost and limits

A gateway takes up to 5 s to stop, and 50 ms if it keeps no challenge. One that is killed, or still runs 9c5d3a5, loses its records as before.
If a gateway joins while a balancer spreads one call's attempts over several others, that call may still lose its record.
