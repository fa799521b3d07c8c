# second-start-of-a-replacement-is-turned-away

**Found by** CI, where `NamesakeIT` failed once. It had passed ten times on busy CPUs. **Fixed.**

**How it showed.** A replacement exited because the old node still ran. The old one was stopped, and the replacement started again at once. It exited again, blaming a live node that no longer ran, and status 78 tells a supervisor to leave it so.

**Cause.** The directory knows a claimant by name and address, and remembers it for 3 s. It also takes a holder for alive for 3 s after its last word. A process that started within both was refused at its first heartbeat, on the evidence against the one before.
Busy CPUs hid that, since a start then takes longer.

**Fix.** A node obeys a refusal only after twice that time of its own heartbeats. The holder has then been heard well after this process began.

**What we ruled out.** The reused folder and the ports play no part: the simulation shows it with neither a port nor a pause. Forgetting a claimant once it is refused would miss one that is killed just before.

**Cost.** A second process under a live node's name exits after 6 s, where it took 3.

**Test.** `NamesakeTest.aReplacementThatWasTurnedAwayGetsInAsSoonAsTheOldNodeHasStopped`. `NamesakeIT` now prints the replacement's log if it fails.
