# Bug 2005: A relisting that waits for its gateway's stall can be stopped by the takedown that it followed

State: open

Found by: repeating the test of [bug 2002](bug-2002-relisting-just-after-a-stall.md) while cores were taken away.

## How it showed

A gateway with a read replica was stopped, and a key was deleted through another. After that had been acknowledged, and just before the gateway went on, the key was listed again through it. The call failed with a clear error, in 1 of 8 tries. Nothing is undone.

## Likely cause

A trace shows that the gateway dated the call rightly. By reading, the date then goes wrong [in log time](../../internal/cluster/shardclient/link.go). The leader's clock readings that waited in the socket look low, so the first fresh one looks like a leap.
A date before a leap is counted from the reading before it, which is early by up to the length of the stall.

## What was not tried

A reading that returns to the line of those before the stall need not count as a leap. That would be wrong if the log's clock had really lagged meanwhile, and could then undo a takedown. It needs a test in the simulator first.

## Tests

`test_relisting_that_is_sent_after_its_takedown_and_waits_for_a_stall` is expected to fail, and often passes by luck.
