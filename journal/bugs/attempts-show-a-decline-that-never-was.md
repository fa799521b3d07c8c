# attempts-show-a-decline-that-never-was

**Found by** a model-run test of the console's fixes, in a browser against real nodes.

**How it showed.** A checkout's `attempts` said `declined` for a challenge that was canceled or had timed out.

**Cause.** The saga ends that step as it ends a declined one. [The timeline](timeline-shows-a-decline-that-never-was.md)
told the two apart by the void that follows, and the page copied its word into the table of attempts.

**Fix.** From level 7 the checkout stores that its hold was abandoned, also when a restore finds it so. Both views say
`abandoned` from that flag, and both inferences are gone. An order that ended under an earlier release reads `declined`,
as it did there.

**Cost.** One byte in such a checkout's record at most. An attempt's `status` has a fourth value, which only the last attempt of an
undone checkout can have.

**Test.** `ConsoleReadsTest`, and `console/test/stale.js`: an attempt whose challenge was given up.
