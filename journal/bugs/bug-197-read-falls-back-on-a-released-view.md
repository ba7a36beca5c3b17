# Bug 197: a slow read fell back on a view that its gateway had released, and was refused

State: fixed

Found by: the API fuzzer.

## How it showed

The API fuzzer failed at 2bde2fa with seed 439139790. It injected no fault, but its four cores were heavily shared, and it sealed every 100 ms.
A bounded search of 20 vectors was refused after 8.5 s: "part of the collection is not loaded on any node that can be reached: not served here:
asked for writes in (…58800, …62000] but holding (…64342, …67800]". No answer was wrong.

## Cause

A read listed the gateway's views once, and tried them newest first. Only the view being read is kept from release, so after a long try the older ones
could be gone, and the mirrors trimmed past them. The read still asked the query nodes in each, and failed when it came to the mirrors.
That error replaced the first one. It never tried the views that had been adopted meanwhile, and after 5 s it does not start again.

This comes from the code and the message, and the test gives the same message. The mirrors were far too small for anything but a release to trim them.
The logs do not say why the try in the newest view failed.

## Fix

A read checks that a view is still held just before it tries it. The newest view takes the turn of the first that has been released, and the others are skipped.
It does not take that turn if it has been tried already, or if the read has failed for want of the object store.

A read that has run for 5 s still does not start again. So it is refused, with the error of a view that was held, if that try fails too or it had listed only one view.

## Tests

`TestAReadDoesNotFallBackOnAReleasedView` releases views while a query node holds a read. Four of its five cases fail without the fix.
The fuzzer's failure depends on timing, and was not reproduced on a cluster.

## Cost

Not measured. A read tries no more views than before, and its time limits are unchanged. The try in the newest view can wait for a silent node, as any try can,
where one in a released view might have been refused at once. No format or protocol changed.
