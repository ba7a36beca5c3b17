# The gRPC server under h2spec

No outside HTTP/2 suite had been run against our own gRPC server (K30). We ran h2spec 2.2.1 once, against a local gateway without TLS:

    h2spec -h 127.0.0.1 -p PORT -o 1

Of its 145 cases, 118 passed, 5 were skipped and 22 failed. The gateway answered to the end.

| Failed | What the server does |
|--:|---|
| 12 | It refuses the request as not being gRPC, where the suite expects a body or a reset. These say nothing about a malformed gRPC call |
| 6 | It ignores data, a reset or a window update for a stream that is not open |
| 1 | It ignores a priority frame that depends on itself |
| 2 | It closes the connection, after a request's trailers or an overflow of one stream's window |
| 1 | It answers a bad preface in HTTP/1.1, since REST shares the port |

None of these follows from anything that a gRPC client should send, so we changed nothing. Ending a connection for a stray frame would fail every other call on it.

`test_costly_calls.py` floods a real port with settings, headers and resets. Envoy has still not been tried.
