# Bug 175: a recurring fatal error of etcd leaked without a bound

State: fixed

Found by: the independent [review of damage and full disks](../reviews/review-of-damage-and-full-disks.md).

## How it showed

A test gave the embedded member six fatal errors in a row. Each left 1.9 MB of heap, five goroutines, an open database file and 10 GB of addresses. At one failure a minute,
that is 2.7 GB of memory a day.

## Cause

The fix of [bug 58](bug-058-full-disk-ends-a-meta-node.md) abandons an incarnation that has failed, and there was no end to them.

## Fix

After 64 in one process, the member stays stopped. The node's other roles go on, and its status shows `etcd_failed` and says to restart it.

After any failure, the member first writes and erases 22 MiB in eight files, and starts only once that has worked.

This bounds the leak, and frees nothing. The failed goroutine holds locks that etcd needs in order to close. From reading etcd, letting it go on could end the process, so that was not tried.

## Tests

`TestAMemberThatKeepsFailingStopsAndSaysSo` and `TestAFailedMemberStartsNoOtherWhileWritesAreRefused`.

## Cost

After about an hour of failures without a break, the member no longer comes back by itself. A disk that stays full counts once, since a member waits until it can write before it starts.
The count never falls, so 64 separate failures in one process's life also stop it.

## Review

It was fixed by whoever made the review of security. [A second review](../reviews/review-of-security.md#a-second-review-ordinary-work) found that a disk could use up the 64 failures while it reported free space, and mended that.
