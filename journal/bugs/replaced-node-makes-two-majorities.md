# replaced-node-makes-two-majorities

**Found by** a model-run test of 0.5.0 on real processes. 0.4.0 has it too. **Fixed** from the level of 0.6 on.

**How it showed.** One link failed, so a node looked dead from one side, and was replaced under its name. After a second cut both sides
confirmed work. All 24 sellers were paid twice, and 24 confirmed, charged checkouts read 404. `cluster status` exited 0 throughout.

**Cause.** The restart rule took for granted that a replica's earlier run was dead, and nothing made it so. `DirectoryLocator` let one
peer send to the new address while the other sent to the old, and a forwarded probe got the newcomer both reports. One DNS name for two
machines, or a copied folder, does the same without the locator.

| Option | Outcome |
| --- | --- |
| Let only the directory change an address | Not built. Nodes that all return at new addresses have no directory, and two machines can share an address |
| An id in each folder, and a new epoch from the directory for a new id | Not built. A copy has the same id, and the directory would need itself to start after a blackout with one empty disk |
| **Every start is a new voter, and its peers shut the last one out** | Chosen. It asks nothing of names, addresses or disks |

**Fix.** A starting replica claims its slot with a number above all that its peers know. Each message carries the highest claims, as it does
the epochs, and each replica saves them. A report counts only if it was made in the knowledge of the claim, so every peer that is in has
shut the old holder out, and has told all that it did. `Claim` has the argument. A moved replica carries on its last host's claim.

The rest is for availability, and for the operator:

- A newcomer claims only once enough peers answer it at its own address. So one misled node unseats nobody.
- The locator drops an address once the listed one answers again. The misled node used to stay cut off after the heal.
- Nodes tell the directory whom they hear under a member's name, and `cluster status` then fails the check `name`.
- The holder that lost exits with status 78.

**What failed.** We first left that exit to the directory's answer to a heartbeat. In 6 of 27 seeds the old node then ran on for ever: its own
replica of the directory saw no leader, so it sent no heartbeat. It now also yields to a namesake that answers at the listed address.

We also weighed an exit at the first lost claim. But a dead run's claim can arrive late, so a replica starts again, and exits at the third.

**Cost.** A start takes one more round trip, and a sync at the peers. Each message between replicas has 26 more bytes, or 42 with five.
A node with an empty disk now waits while another's disk hangs, unless there are five. Until every node runs 0.6, the bug remains.

**Test.** The suites `namesakes` and `five-namesakes`, and a fifth of the seeds of `faults` and `five-faults`. With the claims planted out
(`no-claims-in-faults` and its like), `faults` failed at seed 43, and the first two at 5 and 1. `NamesakeTest` has the report and the exit, and `NamesakeIT` has them on real processes.

A claim also tells an old report from a new one, so the planted `no-nonce` now shows only at the level of 0.4. `offer-without-nonce` and `own-disk-excuses` were hidden too: their scripts let the replica hear too few peers to make a claim. They now let it make one first.
