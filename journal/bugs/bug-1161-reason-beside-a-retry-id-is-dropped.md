# Bug 1161: A takedown's reason is dropped beside a retry ID

State: fixed

Found by: a trial of e5c8c0f2 as a new user.

## How it showed

A request ID with a retry ID and a reason lost the reason, and the time in the retry ID. pymilvus could send no reason beyond ASCII, and retried one for 211 s.

## Cause

Each reader of the request ID took all of it. gRPC lets it have only ASCII.

## Fix

One function splits it, and `reason-encoded:` takes any text. REST's delete has a field for the reason. [What the audit log proves](../log/what-the-audit-log-proves.md).
Raw text beyond ASCII still fails inside the client, where no gateway sees it.

## Tests

`test_audit_reasons.py`.
