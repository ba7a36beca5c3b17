# Bug 695: A client that answers no challenge cannot repeat a write without a retry ID

State: open

Found by: an independent reading of the project's records (K33).

## How it shows

Java's second takedown of a relisted key by `ids` fails. So do an unknown SDK's relisting, and a plain gRPC client's exact repeat. Each error names a form that works.

## Why no server can fix it

These clients do not mark their retries, and cannot be made to send a call again. The histories send the same bytes. For a relisting, exchange the delete and the listing.

| | What happened | What is right |
|---|---|---|
| A | A key is deleted, listed again, and deleted by a new call | The row goes |
| B | A key is deleted, and a proxy loses the reply. It is listed again, and the first call is resent | The row stays |

Java does not resend a delete by `ids`, but it does resend the filter `id in [1]`, which is the same request.
An unknown SDK's creates and drops after 256 drops fail for another reason: the catalog has forgotten which names those had. Keeping more would only move that limit.

## Tests

`test_plain_grpc_relisting_of_the_same_row`, expected to fail.
