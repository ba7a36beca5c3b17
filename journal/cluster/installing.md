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
