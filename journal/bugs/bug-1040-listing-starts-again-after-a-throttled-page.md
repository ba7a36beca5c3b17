# Bug 1040: a listing of S3 started again when one page failed

State: fixed

Found by: an independent test with outside reports of S3's behaviour.

## How it showed

A mock held 12,000 objects and answered `SlowDown` to one page in ten. `backup` and `restore` each fetched about 80 pages and failed with `Error: : SlowDown`, which names neither the place nor the action.

## Cause

We assumed that S3 throttles a client, but it throttles single requests. The whole listing was one attempt, so its pages shared eight tries and each try began at the first page.

## Fix

Each page is a request of its own, and may go to any endpoint. An error says what was being listed. No other operation puts an unbounded number of requests in one attempt.

The first plan was to resume the library's iterator after the last key. That needs `start-after`, which Tidewater had never asked of a store, and which the mock did not know.
The library's call for one page takes a continuation token but no context. So each page gets a client whose transport adds the context, and shares the endpoint's connections and keys.

## Tests

`TestAListingGoesOnAfterAThrottledPage`.

## Cost

A small struct for each page.
