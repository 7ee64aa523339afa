# Framing a stream for an HTTP/1.0 proxy

**Problem.** Debian's nginx 1.22 sends HTTP/1.0 upstream by default, and we ended such a response by
closing the connection. The kernel closes a killed node's sockets in the same way. nginx then wrote
the final chunk, and the OpenAI SDK returned part of a reply without an error: it does not require
`[DONE]`. A graceful stop did the same to a stream that the node relayed from another home. Only
the node's own turns got an `error` event.

A mock upstream sent one event and then completed or cut the response. The table says whether curl
reported the cut. Complete responses arrived whole in every case.

| Framing | nginx | nginx, then HAProxy 2.6 in TCP mode | nginx, then HAProxy in HTTP mode | `curl --http1.0` |
| --- | --- | --- | --- | --- |
| Close | No | No | No | No |
| Close, with `SO_LINGER` 0 so that a crash sends RST | Yes | No | No | Yes |
| Chunks, status line HTTP/1.0 (chosen) | Yes | Yes | Yes | Yes |
| Chunks, status line HTTP/1.1 | Yes | Yes | Yes | Yes |

`SO_LINGER` was the first plan, because it conforms to HTTP. But a relay turns the RST into a FIN.
The option must also be cleared exactly when the last byte has left every user-space buffer: any
later truncates a complete stream, and any earlier hides a cut.

Chunks depart from RFC 9112, section 6.1, which forbids them in a response to HTTP/1.0. We expected
HAProxy to refuse them, and it did not. nginx 1.31 with `proxy_http_version 1.0` passes the tests
too. A client without chunk decoding sees the size lines. Each chunk holds whole events, so a
conforming event parser ignores those lines as unknown fields; one that expects nothing but `event`
and `data` lines has to use HTTP/1.1. That visible failure of a rare client is better than a silent
one behind a common proxy. The change also removes a branch from the path of each token.

The HTTP/1.1 status line gained nothing, and aiohttp copies the version from the request.
