# Bug 159: `tidewater certs` replaced a lost authority, and took hosts that no client could match

State: fixed

Found by: the independent [review of security](../reviews/review-of-security.md).

## How it showed

A renewal in a folder that had `ca-key.pem` but not `ca.pem` reported success. It had made a new authority, which no running node or client trusts, and overwritten the only copy of the old key.
`--hosts search.example.com:19530`, a URL, or a space after a comma also succeeded, and went into the certificate as it was.

## Cause

A missing `ca.pem` was taken to mean a new folder, and hosts were not checked.

## Fix

The command refuses a folder that has the authority's key or a node's certificate but no `ca.pem`, and a host that is neither a name nor an address. Each error says what to do.

## Tests

`TestARenewalNeverReplacesTheAuthority` and `TestAHostThatNoClientCouldMatchIsRefused`.

## Cost

None.

## Review

It was fixed by whoever made the review of security. [A second review](../reviews/review-of-security.md#a-second-review-ordinary-work) read the fix, and found nothing.
