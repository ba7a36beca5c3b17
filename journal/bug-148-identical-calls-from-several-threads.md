# Bug 148: identical honest calls from several threads of one pymilvus client fail

State: open

## How it showed

Six threads of one client listed and took down one row while two more kept the interpreter busy. 39 of 224 calls failed, five of them takedowns.
Takedowns fail that way at 624ed7e too.

Four threads that switched one row between the same two prices, with no busy threads but on cores that other work shared, had 4 upserts fail directly and 6 through a proxy.
Those workloads were part of `test_ordinary_work_with_threads_of_one_client`, which had passed on idle cores. They are now a test of their own, with the same load and assertion.

## Cause

The gateway gives each attempt the record of one challenged call, and nothing says whose record that is. A first attempt can take the record of a slow thread,
which then seems to have lost an attempt. This was first filed under [bug 137](bug-137-honest-calls-fail-the-challenge.md), but the shard need not have forgotten anything.

## Fix

None yet.

## Tests

`test_ordinary_work_with_identical_calls_at_once` and `test_identical_calls_from_threads_that_are_short_of_processor_time` are expected to fail.

## Cost

None.
