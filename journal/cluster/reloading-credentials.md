# Reloading tokens and certificates

## Problem

A new user's trial of ef1d3e8 found that rotating a token took two rolling restarts. A leaked token could not be withdrawn any faster.
A caller was also known only by its token's line number, which changes when the file is edited.

## Options

None was measured, since the cost is a few small reads a second.

| Option | Verdict |
|---|---|
| SIGHUP | Nothing sends it when Kubernetes updates a secret |
| inotify | A secret is updated by swapping a link, which a watch on the file misses, and macOS needs other code |
| Tokens in the catalog | One change would reach every node. But a token could not be withdrawn while the store is down |
| Read the folder every second, and compare bytes | Chosen |

## Details that matter

- A change counts only once two reads agree. An editor empties a file before it writes it, and one unlucky read would otherwise have refused every caller for a second.
- Tokens and certificates load apart, so a bad certificate cannot hold up a revocation.
- A new `node.pem` is verified against the authority first. Otherwise one wrong secret would cut every node off at once, where a rolling restart stops at the first.
- A token keeps its number across reloads, since open connections are charged to budgets by that number.
- `ca.pem` takes a restart. The embedded etcd reads its authorities only at start, and a node that trusted different ones on different ports would be hard to reason about.
- The name is a third, optional word. `tidewater certs` still writes two, because scripts split those lines in two.
