# Named states for a call in doubt

**Problem.** `CallSafety` decides whether a key may be sent again, and when its absence is proved. It kept ten booleans and five times, and nothing said which of their combinations could occur. Whether a call had stopped sending was
a null test, and why it had was three flags. The next changes, a gateway that closes keys and failover between gateways, would each have added more.

**What the flags were.** Reading every write showed two independent things, and one that was no state at all.

| Flags | Now |
| --- | --- |
| `replaysOnce`, `barred`, `failedByOperator`, `madeNothing`, the ending and two times | `CallState`: a sealed type, in which each state has only the time that it needs. Its header lists the transitions |
| `copySent`, `copyUnanswered`, `mayHaveRunTwice`, `earlierLeaderMayHaveSent`, `sawStoredError`, and the origin | `KeyUse`: this leader's copies on a scale of four, those of others on another, and a count of errors |
| `cannotSucceedTwice` | An argument. It is a fact about the saga, read only when a stored error comes |

| Considered | Verdict |
| --- | --- |
| One enum for all | What is known of the copies doesn't follow from the state, so it would have been a product of eight by sixteen |
| A table of states and events that returns the next state | Most transitions need the profile, the kind of call and the copies, so the table would have held the same code in lambdas |
| Logging every change of state, in place of briefings | It changes what is committed, so it isn't a change of form alone. It belongs with taking over open calls |

Every change goes through one method, which checks `CallState.mayBecome`: a key that is given up is never sent again, and nothing replaces an operator's word.

**Evidence that nothing changed.** The simulation's fingerprint covers a run's events. It was the same before and after, on 103 seeds of ten suites: `broken-bounds`, `handed-proofs`, `handed-proofs-short-keys`, `crashed-proofs`, `stuck-calls`,
`declared-profile`, `rejections`, `early-captures`, `faults` and `lost-history`. The eleven planted bugs that touch this code were fitted to it, and each was found within 14 seeds.

**Two corners did change,** by reading, and both toward caution. A call that an operator fails no longer remembers that its copies had been ruled out, so its briefing may say less. And a capture of a voided hold that takes over a saved proof is then judged as that proof is.
