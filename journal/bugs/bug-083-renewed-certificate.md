# Bug 83: renewing a certificate dropped its host names

State: fixed

Found by: the independent review of 624ed7e.

## How it showed

An operator ran `tidewater certs` again, as the documents say. Clients could then no longer connect by the name that they had used.

## Cause

The new certificate had only the hosts of that run, and so none.

## Fix

Without `--hosts`, a renewal takes them from the certificate that it replaces. If that cannot be read, the command refuses and says to name
them.

## Tests

`test_renewed_certificate_keeps_its_hosts` and `TestARenewalKeepsTheHostsUnlessNewOnesAreGiven`. The last line of the first became an
assertion with a message, which checks the same handshake.

## Cost

None.

## Review

See [the review of masks, ports and callers](../reviews/review-of-masks-and-callers.md).
[The review of security](../reviews/review-of-security.md) tried new cases of it on real processes.
