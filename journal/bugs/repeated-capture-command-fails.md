# repeated-capture-command-fails

**Found by** a model-run test of the clients and the console.

**How it showed.** `checkout capture` of half a leg, with no `--capture-id`, exited 3 and said to run the same command. That exited 1, while the leg was captured.

**Cause.** Each run has a new request id, so the second [may be another parcel](second-parcel-looks-captured.md).

**Fix.** The command sends no capture that can't be run again. For half a leg or less with no `--capture-id` it exits 2,
before anything is saved.

| Option | Why not |
| --- | --- |
| Say to follow it with `checkout get` | Built first. A script that goes by the exit status still took a charged parcel for a refused one |
| Exit 0 for the repeat, always or while the leg is being captured | A second parcel has the same words, and would ship unpaid |
| Keep the request id of an unsettled run in a file | If that run is never repeated, a later parcel passes for its repeat |

**Cost.** One more read for an unnamed capture with an amount. A script that follows the manual of 0.3 or 0.4 needs
the option. The manual of 0.5 already asks for it.

**Test.** `PaymentCommandsIT.everyCaptureThatIsSentCanBeRunAgain`.
