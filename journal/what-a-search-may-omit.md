# What a search may omit

## The problem

The engine assumed that a search by reference shows every operation sooner or later. Stripe lists an order's charges at once, but
has no such list of intents. So it never shows a challenge that is open or has failed, an authorization that was refused before it reached
the issuer, or the void of one of those. That [stranded refunds](bugs/abandoned-challenge-strands-refunds.md), and
[undid a paid order](bugs/restore-undoes-paid-second-card.md).

## The options

Only the last was built, and the numbers are counted from the code.

| Option | Outcome |
| --- | --- |
| The connector uses Stripe's search for intents | That may be an hour behind, and a restore would wait for it |
| The connector records declines in the cluster | A restore loses exactly those records |
| The engine does without at every gateway | Until a restore's finish, each new order with `retry_until` would cost ten searches everywhere |
| A new field in the profile | A stored term and a second weakening, for a case that `promises_bounds` already describes |
| Without bounds, the search may omit voids and authorizations that reserved nothing | Chosen. A search that has no bound on its lag already proves no absence. Gateways with bounds make no more requests than before |

Our first plan was to find the paying attempt from the parent of the capture's row. The feed's reader drops that cell, so the record's
search for the capture supplies it.

## What the engine assumes of a search

| Who asks | Without bounds |
| --- | --- |
| A call's proof, for a witness | A void is none. Every other success has a charge, a refund or a transfer |
| An authorization or void in doubt | It is sent again under its key, which shows its state |
| The watch for spare holds | It doesn't wait for a decline to show |
| A restore, for an order's attempts | It searches past gaps |
| A restore, for a void | One that isn't shown is made again. The order may get another reason |
| A restore, for a resent order | It also searches for later attempts. An order of which nothing reached an issuer gets `not_shown` |
