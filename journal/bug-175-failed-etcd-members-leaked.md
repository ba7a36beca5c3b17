# Bug 175: a recurring fatal error of etcd leaked without a bound

State: fixed

## How it showed

A test gave the embedded member six fatal errors in a row. Each left 1.9 MB of heap, five goroutines, an open database file and 10 GB of addresses. At one failure a minute,
that is 2.7 GB of memory a day.

## Cause

The fix of [bug 58](bug-058-full-disk-ends-a-meta-node.md) abandons an incarnation that has failed, and there was no end to them.

## Fix

After 64 in one process, the member stays stopped. The node's other roles go on, and its status shows `etcd_failed` and says to restart it.

This bounds the leak, and frees nothing. The failed goroutine holds locks that etcd needs in order to close. From reading etcd, letting it go on could end the process, so that was not tried.

## Tests

`TestAMemberThatKeepsFailingStopsAndSaysSo`.

## Cost

After about an hour of failures without a break, the member no longer comes back by itself. A full disk does not count, since a member waits for room before it starts.

## Review

It was fixed by whoever made [the review of security](review-of-security.md). Nobody else has tried to break the fix.
