# dropped-connection-ends-http2

**Found by** a model's reading, after a brownout on busy CPUs in which a node ran out of 20,000 files although its gateway spoke HTTP/2.

**How it showed.** A gateway that closed one new connection before its first frame was taken to lack HTTP/2 for 30 s, and got a connection for each call. Calls take a pool's connections in turn, so those never became idle, and stayed.

**Cause.** `VersionChoice` took one early close for proof, whatever the server had spoken before.

**Fix.** Once a server has spoken HTTP/2, the versions take turns, one connection at a time. Only 16 new connections that are answered in HTTP/1.1, with none in HTTP/2 between them, end that. Once HTTP/2 is back, each HTTP/1.1 connection closes after its call.

**Cost.** An adapter that is replaced by one without HTTP/2, at the same plain address, gets its first 16 connections one after another.

**Test.** `VersionChoiceTest`.
