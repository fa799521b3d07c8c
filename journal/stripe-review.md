# The Stripe connector, read against Stripe's documents

This is a model's reading of commit 8cf02737. The model wrote none of the connector. Nothing was run, and Stripe was not
contacted, so every consequence below is reasoned from the code.

"Verified" means that the fact was read in one of these sources. "Memory" means that it wasn't.

- Stripe's OpenAPI document for 2026-09-30.endive, from stripe/stripe-mock at 0f445c2.
- Excerpts of stored pages of docs.stripe.com, named by their paths.
- 35 recorded sandbox runs from the tests of gumroad, solidus_stripe and pay. Most are of version 2023-10-16, and none
  has a 5xx, an event or a failed refund.

The reading found no way to pay a refund or a transfer twice, and no key or card data on its way to a log. The items are
in order, worst first.

## Wrong outcomes and refused requests

### 1. Stripe may refuse every confirmation that has no `return_url` (fixed)

`Intents.confirm` then sends `error_on_requires_action`. If Stripe refuses it, the connector cancels the intent and
declines the order. The guide's own example is such an order.

- **Verified:** changelog/2023-08-16/automatic-payment-methods forbids the flag with dynamic payment methods, and says to
  use `payment_method_types` with it. The pinned version has removed that parameter. The schema still has the flag.
- **Unknown:** whether `allowed_payment_method_types` lifts the ban. No recorded request has either parameter.
- **The fake** always accepts the flag. `check-stripe` would show the failure at its first check.
- **Remedy:** leave the flag out. `Intent.isLeftOpen` already cancels an intent that needs an action and has no URL.

**Fixed:** The flag is no longer sent.

### 2. A declined saved card may be followed by a hold on another card (fixed)

The connector leaves a declined intent open unless it allowed a challenge, because a decline removes the card. But an
intent with a customer may fall back on that customer's default source. A held-up second confirmation could then make a
hold after the order was declined, and the connector wouldn't cancel it. The token `cus_...:` also omits the payment
method, and its intent is confirmed all the same.

- **Verified:** the OpenAPI text of `payment_method` describes the fallback for a creation with `confirm=true`.
- **Memory:** a separate confirmation does the same. Only customers with a legacy default source are affected.
- **The fake** has no default sources.
- **Remedy:** cancel each declined intent that has a customer, and refuse an empty payment method.

**Fixed:** Both remedies are in place, and an empty method is declined with `payment_method_missing`. Item 13 now applies to
saved cards too.

### 3. The guide's third step blocks its fourth (fixed)

`check-stripe` leaves a scratch cluster's payments in the sandbox. `init` then finds them, answers `earlier_cluster`,
and advises a restore. The guide doesn't mention `--ignore-earlier-cluster`. This is **verified in our code** only.

**Fixed:** The check's relay renames the scratch cluster's labels, so `init` takes its payments for a stranger's.

### 4. `init` sees only the newest 100 transactions (fixed)

`LogFeed.withNewest` reads one page, while the installation page promises the first and last 10,000 rows. If the account
has had 100 other transactions since a cluster was lost, `init` founds a new one, which charges each repeated order
again. This is **verified in our code** only.

**Fixed:** `NewestRows` pages through the newest 10,000 rows. Stripe lists newest first, so a longer history's first rows are
still not searched.

### 5. Any refusal of a capture cancels the hold (fixed)

`Intents.capture` doesn't tell an issuer's decline from a 400 about our own request. Either one frees the hold for good,
even if legs have shipped. No money moves twice, but the sale is lost where an operator could have saved it.

- **Memory:** Stripe refuses a partial capture below the currency's minimum charge. **The fake** captures a single cent.

**Fixed:** Only a 402, or an amount that is too small, frees the hold. Any other 400 leaves the call to an operator, who can capture
in the dashboard. We first answered it as a busy key, and the list of stuck payments then said that Stripe hadn't answered.
The fake refuses a capture under 50 units.

### 6. The settlement currencies may be wrong (fixed)

- **Verified:** the OpenAPI document says that `external_accounts` is returned only where `controller[is_controller]` is
  true. So a platform's own account probably lacks it, which leaves the default currency and the balance's.
- **Unknown:** whether the balance lists a new settlement currency before its first sale. If it doesn't, that sale gets
  `currency_not_settled`, and so does every later one. A currency that is still listed after its bank account has gone
  would be accepted, and converted.
- **The fake** lists exactly the settlement currencies.

**Fixed:** Only the default currency is taken from Stripe, and `STRIPE_CURRENCIES` states the others. `check-stripe` sells in each,
and fails if Stripe converts it. The fake lists a currency only after its first transaction.

## Balance transactions

### 7. One failing read stops the whole log (fixed)

`Transactions.convert` reads each dispute's charge and each reversal's transfer in turn, within the page's one deadline
of at most 30 seconds. Any failure starts the page again, and later windows wait behind it. So a lasting 403 or 404
stops reconciliation, and so could a page with very many disputes. This is **verified in our code** only. A row whose
original is missing should be logged without labels, and open a break.

**Fixed:** A 403 or 404 gives a row without labels. A page ends after four such reads, and its cursor goes on from there. The fake
can forbid a call.

### 8. A fee of the type `adjustment` opens a break (fixed)

- **Verified:** reports/reporting-categories says that several kinds of fee are adjustments with the category `fee`.
  `Transactions.mainRow` has no case for that category. **The fake** makes no such transaction.

**Fixed:** Such an adjustment is booked as a fee.

### 9. A returned fee is never booked (fixed)

The guide admits this.

- **Verified:** two of the three recorded won disputes have `fee: -1500`, and one recorded refund has `fee: -50`. All three
  are from 2023 or 2024. Each would open a break.
- **The fake** never returns a fee, so no simulation meets one.

**Fixed:** The feed has the type `fee_reversal`. A negative `fee` would have needed no new type, but release 0.6.0 would book it
with the wrong sign during an upgrade. The fake returns a won dispute's fee.

### 10. Documented types and fields are unread (fixed)

- **Verified:** `payout_minimum_balance_hold` and its release, `reserve_hold`, `reserve_release`, `reserve_transaction`
  and `connect_collection_transfer` all exist, and each opens a break. `balance_type` has four values and is ignored, so
  a top-up of another balance is booked as one of the payments balance.
- `mainRow` doesn't check the kind of `source`. No recording shows what a failed refund's adjustment has there.

**Fixed:** Holds and releases of reserves make no row, since the money stays the platform's. Nor does the issuing balance.
`connect_collection_transfer` still opens a break, because someone must decide who bears it. A row whose source is of the
wrong kind opens one too. The fake can keep a reserve.

## What the fake and `check-stripe` can't show

### 11. A refusal's replay is unproved (fixed)

`Outflows.send` declines a refund or a transfer at once only if the repeat has `Idempotent-Replayed`. Otherwise the call
counts as rejected, and Stripe's code is lost. After an earlier lost answer, it waits for an operator.

- **Verified:** error-low-level says that most 400s for invalid parameters aren't stored. The only recorded replay is a 200.
- **The fake** stores every 400 but that for an unknown parameter's name. `check-stripe` has no refund or transfer
  refused, and tries neither a saved card nor a partial capture.

**Fixed:** An error whose code starts with `parameter_` is final at once, since every copy has the same parameters. The fake no
longer stores those. In the recordings, just such an error lacks the header `Stripe-Should-Retry` that every other write
has. Any other refusal that isn't stored has its code logged. `check-stripe` now has a transfer refused, charges a saved
card, and captures one leg.

### 12. A second confirmation during a challenge changes nothing in the fake (fixed)

Its own comment says that the challenge starts anew, which is also how Stripe behaves (**memory**). Two racing copies
could then leave the cluster with a dead URL. `check-stripe` races them, but never compares the URL with the intent's.

**Fixed:** Where a challenge is allowed, all copies of a confirmation share a numbered key. The fake ends the first page, and
`check-stripe` compares the two URLs.

## Lesser points

| Item | Point | Evidence |
| --- | --- | --- |
| 13 (fixed) | A repeat that finds a canceled intent reports `canceled`, and not the issuer's code | Verified: any update clears `last_payment_error` |
| 14 (fixed) | A challenge's URL is stored in the replicated state, and so in backups, with the intent's client secret | Verified in our code, and in a recorded URL |
| 15 (fixed) | `off_session` is never sent, so a saved card without its shopper claims no exemption from a challenge | The parameter is verified, and its effect is memory |
| 16 (fixed) | Amounts in BHD, JOD, KWD, OMR and TND may have to end in 0. Neither side checks that | Memory |
| 17 (fixed) | `holds` pages through all intents of 31 days, which is 26,000 reads at one checkout a second | Verified: the list has no filter by status |

| Item | Fix |
| --- | --- |
| 13 | The code comes from the failed charge. A failed challenge has none, so its cancellation's reason stands for it |
| 14 | The URL is sealed with the cluster's secret as it leaves the connector, and opened for the API and for webhooks |
| 15 | A token can end in `:off_session`. We don't infer it from a saved card, since its shopper may well be present |
| 16 | A page of Stripe's from 2022 confirms the rule, and both sides now have it. Legs aren't checked one by one when an order is placed, so a capture of some of them can still be declined. The guide says so |
| 17 | The last three hours are listed, and older holds come from the search. The search isn't among the schemas that we have, so only the SDK's form of it was checked. `check-stripe` sends it |

## The mends, read again

Another model, which wrote none of them, read the connector's side of every mend but those of items 3 and 14, and found it sound. Stripe was still not contacted.

- **Item 1, verified:** changelog/dahlia/2026-07-29 says that `allowed_payment_method_types` excludes `automatic_payment_methods`. Those are what make Stripe demand a `return_url`.
- **Item 5, run in the simulation:** a lasting 400 kept the hold, but was listed as a silent gateway. That led to its present mend, which wasn't read again.
- **Item 10, verified:** the reserves' types are in an SDK's list, and changelog/acacia/2024-12-18 says that a minimum balance's release always matches its hold.
- **Items 16 and 17** weren't found in the stored pages, so they were read only against memory.

## What agreed

- Each parameter that the connector sends is named in the pinned version's schema for its call.
- A partial capture makes one transaction and no refund since 2025-03-31.basil (reports/reporting-categories).
- A recorded manual capture's transaction is dated after its hold, so it isn't backdated out of the log's windows. The
  two were only a second apart.
- The types, categories and signs of recorded charges, refunds, transfers, disputes and won disputes match `mainRow`.
- A recorded `lock_timeout` is a 429, and a recorded pending refund has a balance transaction.

The events' signatures and the units of ISK, UGX and MGA match memory, and weren't checked against a source.
