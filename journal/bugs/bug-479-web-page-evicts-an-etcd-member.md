# Bug 479: a web page of another site could evict an etcd member

State: fixed

Found by: an independent test of access and guards (G1).

## How it showed

A page in a browser on the machine of a default local cluster posted a form to etcd's client port. That replaced a live member, and the others sent their Raft traffic to an address that the page named.

## Cause

Each listener chose its own guards. Those of etcd's client and peer ports checked the `Host` header, but not the request's origin.

## Fix

`auth.RequireLoopbackHost`, which every HTTP port without tokens already uses, also refuses cross-origin requests. With `--security`, etcd's ports need a node's certificate, which no page has.

## Tests

`test_G1_a_page_of_another_site_cannot_replace_an_etcd_member`, with a real browser.

## Cost

Two header look-ups for each HTTP request to a port without tokens. Not measured.
