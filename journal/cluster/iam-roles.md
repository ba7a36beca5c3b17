# IAM roles, and the other assumptions about object stores

## Problem

Nodes took keys only from variables or a file, so an operator on AWS had to make long-lived keys.

## Options

| Option | Verdict |
|---|---|
| Put the role last in the chain of providers, as AWS's SDKs do | A node with no keys would then send requests to the metadata address unasked, which outside a cloud can be any machine. The chain also hides a provider's error, and sends the request unsigned |
| AWS's own SDK for credentials | It adds a dozen modules for what the S3 library already has |
| `credentials=iam` in the store's URL | Chosen. A URL also names the places for backups, so each can choose for itself |

## What reading the library showed

- By default it fetches a role's keys with the S3 client's own transport. Ours judges an endpoint's health by its requests, so the role has a client of its own, with a timeout of 3 s.
- It renews keys with a fifth of their life left, and fails every request if that renewal fails. A short outage of STS would have stopped sealing while the keys were good for 12 more minutes. They are now kept, and renewal is tried every 30 s. At first their stated expiry ended that, which was [bug 1145](../bugs/bug-1145-overdue-keys-of-a-role.md).
- It did not renew after S3 said `ExpiredToken`, as happens when the node's clock is slow. That reply now discards the keys.

Instance roles (IMDSv2), IRSA and pod identity are tested against one mock on loopback. An ECS task's role has a fixed address, so it is not tested. Nothing has run against AWS.

## The other mismatches

An independent review of ef1d3e8 listed these. Each was checked again against the code.

| Mismatch | Now |
|---|---|
| `check-store` rejected MinIO, and a loser that first gets 409 | Fixed: `TestVerifyJudgesRacesWhoseRepliesAreLost`, `TestS3PutOutcomes` |
| `RequestTimeout`, `ExpiredToken` and 408 were final | Retried: `TestS3PutOutcomes`, `TestS3ReadsNewKeysAfterATokenExpires` |
| No exponential back-off | Eight attempts over about 3 s when throttled: `TestS3GivesUpSoonUnlessThrottled` |
| A multipart completion was repeated after 409 | It begins again: `TestS3BeginsAnUploadAgainAfterAConflict` |
| A store that ignores digests passed | Fixed: `TestVerifyTellsAnEndpointThatIgnoresDigests` |
| Google's and Azure's stores; an external etcd that never compacts | The deployment guide warns of them |
| All of etcd's keys had to fit in one reply | They are read in pages, and a dropped collection's notice is removed |
