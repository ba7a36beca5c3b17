# Fuzzing the limits

[The API fuzzer](api-fuzzer.md) sends valid calls of modest size. So it missed the small calls that took a gateway past 5 GB.

    cd test/fuzz && go test -v -timeout 0 -run TestLimits -limits

That sends [about 60 kinds of call](../../test/fuzz/limit_probes_test.go) at a limit, one past it, and far past it. Where two limits multiply, or a limit is not exact, it sends one large call.
It kills a node that passes 4 GiB. It fails if a node exits or panics, or if a delete by key fails or takes 3 s. It runs with an ordinary gateway and with a stateless one, for two to three minutes each on shared cores.

The calls are listed, and not drawn at random, because a random call seldom lands on a limit. They go over REST, so gRPC's decoder and lists of over 131,072 entries are left to other tests.
They go one at a time. The limits on the numbers of aliases, databases, partitions and fields are not tried.

## What it found

No node ended, the largest took 1.6 GiB, and no delete took over 0.6 s.

One call took far more processor time than the stated 10 s. `json_contains_all` with a million values, on 64 arrays of 12,000 numbers, was refused as too costly only after 75 s.
Deletes were not delayed. It is fixed as [bug 800](../bugs/bug-800-contains-all-outruns-the-limit.md).
