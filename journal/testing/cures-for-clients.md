# An independent test of the cures for stalls, conditions and resent changes of rights

The build was d592e6c5, and each find was also tried on the build before those cures.

## Finds

| Bug | What happens | Before the cures |
|---|---|---|
| 2207 | A pymilvus retry undoes a takedown when its keeper wakes from a pause | The same |
| 2200 | A change of password is silently skipped under a retry ID that another has used | Absent |
| 2201 | Plain gRPC cannot revoke a privilege on a second collection, or change a password twice | Absent |
| 2202 | A resent grant reaches whatever has since taken its name | The same |
| 2204 | A grant by a client of one database holds in the whole cluster | The same |
| 2203 | A repeated revocation removes another collection's grant | Once was enough |
| 2205 | An applied REST write is called refused if it is repeated at once | The same |
| 2206 | A condition after a reason is ignored if a space follows its colon | The same |

The cases of 2200 to 2206 and their controls ran twice each. That of 2207 failed in five runs of six, with 10 of 672 takedowns undone, and its control passed its one run. None ran under stalls.

## What else was run

- Two runs of 20 pymilvus clients behind a proxy that spreads attempts over three gateways, which were paused for 40 ms to 4 s and sometimes killed. Of about 1,200 calls whose reply was to be lost, one undid a takedown (2207). None of about 830 calls with short timeouts did.
- Repeated grants, revocations and changes of password by five releases of pymilvus, two of its asynchronous client, and Node. All succeeded.
- Sixteen forms of request ID, by pymilvus and REST.
- Conditional writes with a retry ID, repeated at once, after their expiry, after a change of leader and after a ban. All answers were right.
- The fuzzer, with the seeds 673848288, 1024489543, 365197522, 129296115 and 564903639, and the stateless run of each. All passed.

## Leads

- The Go client puts its condition in the first request ID, and only the first is read for a reason or a retry ID. A proxy that sets that header would drop the condition.
- By the code, 2201 also stops unknown SDKs.
- A REST call that creates a user or a role, repeated under its retry ID, says "refused: already exists". That is a form of 2164.
- A misspelt condition, such as `ifUnchangedSince:`, is ignored.
- One stateless run of the fuzzer took 189 s, on three crowded cores.
- Not tried: real nginx and HAProxy, proxies' copies, Java, the Go SDKs, older SDKs' reads, resent deletes, and batches over several shards under pauses.
