# Archives, containers and the chart

## The problem

An independent trial as a new user found no release to install, and no way to ask a program its version. We had no Docker, systemd, Kubernetes or macOS to try anything on.
So each choice below favours what can be tested as plain processes. Nothing here was timed.

## Choices

| Question | Choice | Why not the other |
|---|---|---|
| What builds the archives? | A short script round `go build` | The program has no cgo, so a release tool would add only its own configuration |
| Where does `--version` come from? | The script's linker flag, or else what the Go toolchain records | The flag alone is empty after `go install`, where only the module's pseudo-version names the commit |
| What is in the image? | The program, certificate authorities and two empty folders | A base image would need patching, and nothing calls a shell |
| What do probes read? | New paths, `/livez` and `/readyz`, with no token | `/status` wants a token, which a pod's probe could carry only in the clear |
| How do pods start? | All at once, with names that resolve before they are ready | A node is not ready until its peers have started, so starting in order would wait for ever |
| How are roles laid out? | A StatefulSet for each pool of the values file | One template then serves both identical machines and separate roles |

## What is tested

`test/deploy` renders the chart with Helm, starts its pods' commands as processes, and checks their probes.
That says nothing about DNS, volumes, secrets, scheduling or disruption budgets, and [the manual](../../docs/operate/install.md) says so. The image has never been built.

## As built at cluster version 38

These details were in the operator's manual, which now keeps only what an operator acts on.

### When a node is ready

`/status` says `"ready": true` once a node has caught up and is serving. A stream node is not ready while a shard of its own has no leader that it knows of, and it has been unable for 6 s
to connect to any of that shard's other replicas, which are alive. A load balancer can go by a
gateway's: it stays ready while collections are created and dropped. It is unready if it cannot read a collection that
another gateway can, or if it can read none. A collection that is down for every gateway leaves them ready for the other
collections, and shows as the problem `collection_unavailable`. A gateway that refuses a changed collection because it cannot read the catalog,
or that has been unable for 6 s to connect to any query node that holds one of its regions, is unready while another can read both the catalog and that collection within 250 ms. A gateway that cannot use the object store answers from its last view until that
costs 192 MiB of memory, or other nodes have gone on publishing for five minutes, or the query
nodes no longer serve that view. It then counts the collection as unreadable. If no other gateway is up to date, it reads new views through the meta and index nodes instead, and goes on answering.
A gateway that is starting keeps its
client port shut until it has opened its collections' views, for a minute at most.

A query
node loads its regions from the [images on its disk](../../docs/design/handoff-and-compaction.md#warm-restarts), and meanwhile they have one copy; `tidewater drain` first avoids that. It is not ready until
they have two again, on it or on other nodes, or until it has been given nothing to load for a minute.
