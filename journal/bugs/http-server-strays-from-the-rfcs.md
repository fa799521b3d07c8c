# http-server-strays-from-the-rfcs

**Found by** a model-run test of 0.4.0. It is fixed.

| It was | It is now |
| --- | --- |
| A target such as `http://host/v1/…` got 404 | It is read as its path and query |
| An HTTP/1.1 request with no `Host`, or two, was served | It gets 400. HTTP/1.0 needs none, since health checks often send none |
| Answers had no `Date` | All have one, formatted once a second |
| An idle HTTP/2 connection closed without a word, so a client couldn't tell whether a request in flight was taken | It gets a `GOAWAY` first, also when it makes way for another connection |
| A stop sent one `GOAWAY`, and refused the requests that were on their way | It warns, takes requests until its ping is answered or a second has passed, and then names the last |
| A malformed stream closed its connection, with up to 999 other calls | Only the stream is reset, at both ends |
| A client that set its header table to 0 and back couldn't decode the answer | The library keeps only the last of two settings in a frame. So after any such setting the table is emptied and then given its size, which is right whatever came between |

**Test.** `HttpServerTest` and `Http2ServerTest`. The older tests of raw HTTP/1.1 sent no `Host`, and now send one.
