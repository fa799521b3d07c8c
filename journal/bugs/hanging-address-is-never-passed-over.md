# hanging-address-is-never-passed-over

**Found by** a model's reading of `Dialer`, and shown by tests on loopback.

**How it showed.** The gateway's name had two addresses. The first took connections, and then said nothing or hung up. No call got through, though the second was well. Nor did any reach a server whose TLS handshakes took 3.5 s.

**Cause.** An address counted as working once TCP had connected, and was then tried first for ever. And a handshake always got 3 s.

The limit of 1 s on a call's wait for a connection was suspected too, wrongly. The connection is still made and kept, so with handshakes of 1.5 s the call's next try used it. That limit is part of the proof that a call made nothing, and stays.

**Fix.** An address goes to the back of the list when a connection to it fails, fails its handshake, or ends with the server silent. A handshake gets twice as long as the last one took or was given, from 3 s up to 12 s.

**Cost.** After handshakes have hung, an attempt that is lost holds the next up for 12 s in place of 3.

**Test.** `DialerTest`.
