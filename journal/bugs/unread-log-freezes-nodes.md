# unread-log-freezes-nodes

**Found by** a model-run test, after reports about other systems.

**How it showed.** A node's standard output was a pipe whose collector hung. At the next line that it logged, an event loop
stopped for good, and with it payments and `/healthz`.

**Cause.** Each thread wrote its own lines.

**Fix.** Lines go through a queue of 16,384, and one thread writes them. A line that finds it full is dropped and counted. A node
that stops, also after a fatal failure, waits up to a second for the queue. The JVM's own log is asynchronous too.

We took the encoder library's appender, since it tells a listener of each drop. Logback's own `AsyncAppender` drops in silence.

**What failed.** The first version froze just as before, only 16,384 lines later. That appender prints a warning about dropped
lines to standard output, from the thread that logged. A test on real processes never logs that much, and would have passed.
Its grace period doesn't bound a stop either, because the console's appender takes the lock that the hung write holds.

**The same kind.** Zstandard and BoringSSL unpacked themselves into the temporary folder at their first use, which can be months
after the start and on all nodes at once. A node now loads them as it starts, or says why it can't.

**Test.** `UnreadLogTest` and `NativeLibrariesIT`.
