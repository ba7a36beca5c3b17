# Bug 84: adding api.pem broke the operators' commands

State: fixed

Found by: the independent review of 624ed7e.

## How it showed

With a public certificate in the security folder, `tidewater backup` and the other commands failed their TLS handshakes.

## Cause

The API and the status port showed the public certificate to everybody, but the commands connect by a node's address and trust the
cluster's authority.

## Fix

A node shows the public certificate to whoever asks for one of its names, and its own otherwise.

## Tests

`test_commands_work_with_a_public_certificate_for_clients` and `TestThePublicCertificateIsShownOnlyForItsNames`.

## Cost

A client that connects by name without sending that name (SNI) is shown `node.pem`.

## Review

See [the review of masks, ports and callers](../reviews/review-of-masks-and-callers.md).
[The review of security](../reviews/review-of-security.md) tried new cases of it on real processes.
