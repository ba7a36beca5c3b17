# Bug 160: any client certificate from an authority in ca.pem made a member

State: fixed

Found by: the independent [review of security](../reviews/review-of-security.md).

## How it showed

It was found by reading, and shown by a unit test. The guide says to put an external etcd's authority in `ca.pem`. Whoever held any client certificate from that authority then passed
the handshake of the ports between nodes, which ask for no token.

## Cause

TLS checks the name in a server's certificate, but not in a client's.

## Fix

Both ends require the name `node.tidewater.internal`. Every node's certificate has it already, since nodes are servers to each other. An external etcd is still checked by its own name.

## Tests

`TestOnlyANodesCertificateMakesAMember`.

## Cost

None.

## Review

It was fixed by whoever made the review of security. [A second review](../reviews/review-of-security.md#a-second-review-ordinary-work) found that certificates from 624ed7e, and from an operator's own authority, still work.
