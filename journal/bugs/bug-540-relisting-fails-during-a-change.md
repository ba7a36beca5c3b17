# Bug 540: pymilvus cannot list a key again during a change of definition

State: fixed

Found by: an independent test of the core.

## How it showed

One client deleted keys and listed them again, while another created partitions. 4 of 15 upserts failed after 3.8 s with "it took too long to come back". On 9c5d3a5, 0 of 86 did.

Promises broken: P45.

## Cause

It came with the fix of bug 401. An attempt that is decoded again passes through `submit` twice, so the challenge's record probably sees it arrive twice and loses count of the SDK's backoff.

## Fix

An attempt keeps its `progress` through the challenge when it is decoded again. It arrives once, leaves once, and is not tested again after it has passed.

## Cost

None.

## Tests

`test_pymilvus_relists_a_key_during_a_change_of_definition`.
