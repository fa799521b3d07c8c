# Contradictions of the manual

A model that listed the promises of 0.7.0 found 22 places where its documents disagreed. Each was settled by what the
product does. **Tried** means on three or four real nodes with the simulated gateway. The others were read in the code or
the journal. In none was the product wrong, so only words changed.

| The documents disagreed on | The product | How known | Mended |
| --- | --- | --- | --- |
| Whether every audit was clean | `marketplace.json` failed [two](release-check-0.7.md) | Journal | The performance page no longer says so |
| Whether `compensated` means that no money is held or taken | Its void and reversals are confirmed. A late hold is voided when it appears, and a returned reversal opens a break | Code | OpenAPI |
| Whether a manual checkout is voided after seven days | It ends at `hold_expires_at`, which is seven days only if the gateway states no expiry | Tried without an expiry; `HoldExpiry` | OpenAPI |
| Whether a late authorization must send a callback | `LaterSearches` looks for it until its keys are closed, so the search is enough | Code | The guarantees |
| Which waits are outside the 60 seconds | So is the wait for another card, and a capture that needs an operator | The first tried | The guarantees |
| Whether a shard halts when a feed shows a loss | It refuses most work, and takes checkouts that can't be charged twice | Code | The guarantees |
| Whether file copies only cost time | They give no wrong answer, but the shards halt until an operator chooses | Code | The guarantees |
| Whether payments need the directory | Without it a stored key got 503, and the built-in one 200 | Tried | Architecture |
| Whether a key's name is ever reused | Never. At 20,000 old names, no key can be made | A reuse tried; `KeyRoutes` | Limits |
| Whether memory grows with the history | The filters do | Their metrics and alert | Architecture and limits |
| Whether every other 4xx saves nothing | `awaiting_approval` saves the request for an approver | Tried | Integrating |
| What lets a small capture be repeated | An `id`, or the same `Tpay-Request-Id`. Another such header got 409 | Tried | OpenAPI and the guide |
| 504 or 429 while a synchronous store is down, and how soon a cut-off node is unready | Writes of the first 1.2 s got 504, and those from 1.6 s on got 429. `/readyz` failed 0.75 s after both peers froze | Tried once each | The archive, limits and failures |
| Whether 0.6 waited for the store six times or three | Three times for two writes in a row, so [both are true](archive-gate.md) | Journal | Only the changelog has it |
| Whether a shard takes writes within two seconds | [One seed of 60](bugs/first-round-waits-for-a-heartbeat.md) takes 2,004 ms | Journal | Failures says "about" |
| Whether `adjustments` may place holds | Placing got 200, and releasing 403 | Tried | Payouts |
| Whether a refund draws on the reserve first | It took its leg's pending funds, and the reserve only for a leg that had none | Tried | OpenAPI |
| Whether all calls wait for a synchronous archive | All wait for the order's commit. An early capture doesn't wait for the authorization's | `CallGate` | Both pages |
| Whether `internal_error` rules out an operation | One may exist, and without `promises_bounds` may appear later | Code | Adapters |
| Whether a `version` ever decreases | It can in a restore that loses history | Follows from what a restore is | OpenAPI |
| Whether a removed node can be undrained | While it still runs, it became active again. Once stopped and forgotten, the call got 404 | Tried | OpenAPI and scaling |
| `declined_but_settled` and `reversed` were on no page | Both exist | The second tried | Reconciliation and payments |

## Wording that had vanished

Shortening the manual had dropped some thirty statements that programs may rely on. All still hold, and are back in a
few words each.

These were tried: the names of a schedule's runs, what the scopes `checkout` and `support` can't read, 409 for another
resolution of a break, a payout in a withdrawn currency, and exit status 1 for a second process on a folder. The browser
tests cover the console's statements. The others were only read in the code.

One had been too simple. `gateway:clearing` is the sum of the gateways' accounts plus the entries of breaks, which name no
gateway.
