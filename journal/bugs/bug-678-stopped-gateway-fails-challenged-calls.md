# Bug 678: Stopping a gateway with SIGTERM fails pymilvus's challenged calls, even at other gateways

State: open

Found by: an independent test of the operator's tools.

## How it showed

pymilvus clients of gateway-1 list deleted keys again, with no retry IDs. When gateway-2 is stopped, the calls that are being challenged fail about 4 s later with `outcome unknown`. So does a second takedown of a relisted key.
A rolling upgrade under load failed such calls in both layouts of gateways.

## Likely cause

`homeOf` keeps a client's challenges in the memory of one gateway, which hands none over when it stops. A call whose record is lost returns after a longer backoff, and is taken for a retry.

## Tests

`test_relisting_outlasts_a_polite_stop_of_another_gateway`.
