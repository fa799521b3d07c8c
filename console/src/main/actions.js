// Refunds, payouts, and the capture or cancel of a whole checkout.

/** @import { Effect, Field } from "./dialog.js" */
/** @import { LegPreview } from "./preview.js" */
/** @import { Amount, Checkout, Leg, Refund, Timeline, Transfer } from "./types.js" */
import { atMost, minorUnits, spelledOut } from "./amounts.js";
import { call, get, session, url } from "./api.js";
import { CANCEL_SAVED, sendCancel } from "./cancels.js";
import { ask, askOnceRead, choice, input } from "./dialog.js";
import { h } from "./dom.js";
import { money, words } from "./format.js";
import { Once } from "./once.js";
import { notice } from "./parts.js";
import { checkShares, readLegPreview, readPreview, recipients } from "./preview.js";
import { isCaptured, leftOf, readCheckout, refundableOf } from "./refunded.js";
import { readSettings } from "./risk.js";
import { division, listed, nameOf, partsOf, shareFields, sharesIn } from "./shares.js";
import { followed } from "./toasts.js";

/** Whether to offer a call that needs this scope. The node checks it again. @param {string} scope */
export const may = (scope) =>
  ["admin", scope].includes(session.scope) ||
  (session.scope === "finance" && ["payouts", "adjustments"].includes(scope));

const WAIT = "?wait=5";

/** @type {(failed: Transfer, left: () => Promise<Amount>) => Promise<string>} */
async function whyUnpaid({ currency, reason = "" }, left) {
  if (["exceeds_captured", "insufficient_funds"].includes(reason)) {
    return `nothing was paid: only ${money(await left(), currency)} is left`;
  }
  if (reason === "in_debt") {
    return "nothing was paid: this seller owes in another currency, which blocks their payouts";
  }
  return `nothing was paid: ${reason === "held" ? "this seller's payouts are held" : words(reason).toLowerCase()}`;
}

/**
 * The words for a transfer that is made or under way. One that failed keeps the dialog open.
 *
 * @type {(subject: string, list: string, sent: Transfer, why: (failed: Transfer) => Promise<string>) => Promise<string>}
 */
const outcome = (subject, list, sent, why) =>
  followed(sent, {
    subject,
    path: list + url`/${sent.id}`,
    isOpen: ({ status }) => status === "pending",
    outcome: async (now) => {
      if (now.status === "failed") {
        throw new Error(await why({ ...now, currency: sent.currency }));
      }
      return `${subject}: ${now.status === "pending" ? "saved, and waiting for the gateway" : now.status}.`;
    },
  });

/** @type {(legs: Leg[], seller: string) => number} */
const leftAt = (legs, seller) => leftOf(/** @type {Leg} */ (legs.find((leg) => nameOf(leg) === seller)));

/** @type {(checkout: string, seller: string, sent: Refund) => Promise<string>} */
export const refundOutcome = (checkout, seller, sent) =>
  outcome(
    `Refund of ${money(sent.amount, sent.currency)} for ${checkout}` +
      (sent.funding ? ` (${listed(partsOf([sent]), sent.currency)})` : ""),
    url`/v1/checkouts/${checkout}/refunds`,
    sent,
    (failed) => whyUnpaid(failed, async () => leftAt((await readCheckout(checkout)).legs, seller)),
  );

/** The payable balance, less what the seller must keep. @type {(seller: string, currency: string) => Promise<Amount>} */
export async function readFree(seller, currency) {
  /** @type {{balance: Amount}} */
  const account = await get(url`/v1/accounts/seller:${seller}:payable?currency=${currency}`);
  const free = BigInt(account.balance) - BigInt((await readSettings(seller))?.keep[currency] ?? 0);
  return free > 0 ? free : 0;
}

/** @type {(seller: string, sent: Transfer) => Promise<string>} */
export const payoutOutcome = (seller, sent) =>
  outcome(
    `Payout of ${money(sent.amount, sent.currency)} to ${seller}`,
    url`/v1/sellers/${seller}/payouts`,
    sent,
    (failed) => whyUnpaid(failed, () => readFree(seller, sent.currency)),
  );

/** Only the checkout's list of refunds says so. @type {(saved: Transfer, listed: Refund[]) => boolean} */
const hasFailedLate = (saved, listed) => listed.some((each) => each.id === saved.id && each.failed_late);

/** @type {(checkout: Checkout, seller: string, amount: number, stated: ReturnType<typeof sharesIn>) => Omit<Effect, "check"> & {check: () => Promise<string>}} */
function refundEffect({ id, legs, currency }, seller, amount, stated) {
  atMost(amount, leftAt(legs, seller), currency);
  if (stated.total > amount) {
    throw new Error(`the fee, the tax and the platform's part come to more than ${money(amount, currency)}`);
  }
  const isFunded = legs.some((leg) => nameOf(leg) === seller && leg.funding);
  const text = `goes back to the shopper, from the leg of ${seller}.${stated.text}`;
  const check = async () => {
    const leg = await readLegPreview(id, seller, amount);
    checkShares(leg, stated.amounts, currency);
    atMost(amount, leg?.amount ?? amount, currency);
    const whom = isFunded && recipients(leg && [leg], currency);
    return whom ? whom + stated.text : text;
  };
  return {
    sum: spelledOut(amount, currency),
    text,
    verb: `Refund ${money(amount, currency)}`,
    check,
  };
}

/** @type {(checkout: Checkout, refunds: Refund[]) => void} */
export function refund(checkout, refunds) {
  const { id, legs, currency } = checkout;
  const once = new Once("refund", url`/v1/checkouts/${id}/refunds`, (saved) => `of ${money(saved.amount, currency)}`, {
    fateOf: (saved) => (hasFailedLate(saved, refunds) ? "failed later, and the shopper didn't get it" : undefined),
  });
  const sellers = choice(
    "Seller",
    "seller",
    legs
      .filter((leg) => leg.status === "captured")
      .map((leg) => [nameOf(leg), `${money(leftOf(leg), currency)} left · ${nameOf(leg)}`]),
  );
  /** @param {Field} field */
  const amountIn = (field) => minorUnits(field("amount"), currency);
  /** @param {Field} field */
  const effectOf = (field) => refundEffect(checkout, field("seller"), amountIn(field), sharesIn(field, currency));
  /** The shard refuses too large an amount itself, but divides a funded one by what is left when it arrives. @param {Field} field */
  const reread = async (field) =>
    legs.some((leg) => nameOf(leg) === field("seller") && leg.funding) && !(await once.isSaved())
      ? { text: await effectOf(field).check() }
      : undefined;
  ask(
    {
      title: `Refund checkout ${id}`,
      lead: "The fee and the tax go back in proportion, unless you give them. A refund can't be undone.",
      fields: [once.element, sellers, input(`Amount in ${currency}`, "amount"), ...shareFields(), reasonField()],
      effect: (field) => ({ ...effectOf(field), reread: () => reread(field) }),
    },
    async (field) => {
      const [seller, amount] = [field("seller"), amountIn(field)];
      const sent = await once.send(
        { seller, amount, ...sharesIn(field, currency).amounts, refund_reason: field("reason") },
        WAIT,
      );
      return refundOutcome(id, seller, { ...sent, currency });
    },
  );
}

const reasonField = () => input("Reason (optional)", "reason", "", false);

/** Empty if only the card has paid. @type {(checkout: Checkout) => Promise<LegPreview[] | undefined>} */
const readFunded = async ({ id, legs }) => (legs.some((leg) => isCaptured(leg) && leg.funding) ? readPreview(id) : []);

/** @type {(checkout: Timeline, refunds: Refund[]) => Promise<void>} */
export const refundAll = (checkout, refunds) =>
  askOnceRead(`Refund ${checkout.id}`, readFunded(checkout), (preview) => askForAll(checkout, refunds, preview));

/** @type {(checkout: Timeline, refunds: Refund[], preview: LegPreview[] | undefined) => void} */
function askForAll(checkout, refunds, preview) {
  const { id, currency } = checkout;
  const shown = preview?.length ? preview.reduce((all, leg) => all + leg.amount, 0) : refundableOf(checkout);
  const list = url`/v1/checkouts/${id}/full-refunds`;
  /** @type {Once<Transfer & {refunds: Refund[]}>} */
  const once = new Once("refund", list, (saved) => `of all that remained, ${money(saved.amount, currency)},`, {
    isListed: false,
    fateOf: (saved) => {
      if (saved.status === "failed") {
        return "was declined in whole or in part; the list of refunds shows which";
      }
      return saved.refunds.some((part) => hasFailedLate(part, refunds))
        ? "failed later in whole or in part; the list of refunds shows which"
        : undefined;
    },
  });
  /** @param {LegPreview[] | undefined} legs */
  const whoGets = (legs) => recipients(legs, currency) || "goes back to the shopper.";
  const reread = async () => {
    if (await once.isSaved()) {
      return undefined;
    }
    const now = await readCheckout(id);
    if (refundableOf(now) !== shown) {
      const left = money(refundableOf(now), currency);
      throw new Error(`nothing was sent, since ${left} remains by now; close this and look again`);
    }
    return { text: whoGets(await readFunded(now)) };
  };
  ask(
    {
      title: `Refund all that remains of ${id}`,
      lead: "Each seller's leg gets a refund of what it has left. That can't be undone.",
      fields: [once.element, reasonField()],
      effect: {
        sum: spelledOut(shown, currency),
        text: whoGets(preview),
        verb: `Give back ${money(shown, currency)}`,
        reread,
      },
    },
    async (field) => {
      const sent = await once.send({ refund_reason: field("reason"), max_amount: checkout.refundable && shown }, WAIT);
      return outcome(
        `Refund of ${money(sent.amount, currency)} for ${id}`,
        list,
        { ...sent, currency },
        async () => "the gateway declined some or all of it; the list of refunds shows which",
      );
    },
  );
}

/** @type {(checkout: Checkout, action: "capture" | "cancel") => string} */
function signaled({ id, status, reason = "", decline_code, finished_at }, action) {
  if (action === "capture" && status.startsWith("compensat")) {
    const why = words(reason).toLowerCase() + (decline_code ? `, ${decline_code}` : "");
    const verb = finished_at ? "is" : "will be";
    throw new Error(
      `the capture failed (${why}). The hold ${verb} released, and whatever was captured ${verb} refunded`,
    );
  }
  if (action === "cancel" && status === "completed") {
    throw new Error("the checkout was completed first, so the shopper is charged; refund it instead");
  }
  if (finished_at) {
    return `The checkout ${id} is ${action === "capture" ? "captured" : "canceled"}.`;
  }
  return action === "capture" ? "The capture is under way." : CANCEL_SAVED;
}

/** @type {(checkout: Checkout, action: "capture" | "cancel") => void} */
export function signal({ id, legs, total, currency }, action) {
  const title = `${words(action)} checkout ${id}`;
  const { lead, text, verb } = {
    capture: {
      lead: "The held funds are taken, and the sellers are credited.",
      text: "is charged to the shopper.",
      verb: `Capture ${money(total, currency)}`,
    },
    cancel: {
      lead: "The hold is released, and whatever was captured is refunded.",
      text: "stays with the shopper.",
      verb: `Cancel the sale of ${money(total, currency)}`,
    },
  }[action];
  const path = url`/v1/checkouts/${id}`;
  const effect = { sum: spelledOut(total, currency), text: division(legs, total, currency) || text, verb };
  /** @type {() => Promise<Checkout>} */
  const send = () =>
    action === "cancel" ? sendCancel(id, `${path}/cancel${WAIT}`) : call("POST", `${path}/capture${WAIT}`);
  ask({ title, lead, effect }, async () =>
    followed(await send(), {
      subject: title,
      path,
      isOpen: ({ status, finished_at }) => !finished_at && (action === "cancel" || status !== "compensating"),
      outcome: (now) => signaled(now, action),
    }),
  );
}

export const SHORT_OF_FUNDS =
  "The gateway holds less than the sellers are due, as it does after coupons and gift cards.";

/** What the gateways hold, or 0 if they are overdrawn. @type {(currency: string) => Promise<Amount>} */
export async function readCover(currency) {
  /** @type {{available: Amount}} */
  const { available } = await get(url`/v1/payout-run-preview?currency=${currency}`);
  return available > 0 ? available : 0;
}

export const COVER_UNREAD = "What the gateway holds can't be read now";

/** Fills itself if the gateways can't pay this much. @type {(amount: Amount, currency: string) => Element} */
function coverNotice(amount, currency) {
  const place = h("div");
  const fill = async () => {
    const held = await readCover(currency);
    if (held < amount) {
      place.append(notice("warn", `A payout above ${money(held, currency)} overdraws the gateway`, SHORT_OF_FUNDS));
    }
  };
  fill().catch(() => place.append(notice("warn", COVER_UNREAD)));
  return place;
}

/** @type {(seller: string, currency: string, payable: Amount, kept?: number) => void} */
export function payOut(seller, currency, payable, kept = 0) {
  const once = new Once(
    "payout",
    url`/v1/sellers/${seller}/payouts`,
    (saved) => `of ${money(saved.amount, saved.currency)}`,
    {
      fateOf: (saved) =>
        saved.returned_amount ? `was made, but ${money(saved.returned_amount, saved.currency)} came back` : undefined,
    },
  );
  /** @param {Field} field */
  const amountIn = (field) => minorUnits(field("amount"), currency);
  ask(
    {
      title: `Pay out to ${seller}`,
      lead: `${money(payable, currency)} is payable${kept ? `, and ${money(kept, currency)} must stay` : ""}. A payout can't be undone.`,
      fields: [once.element, coverNotice(payable, currency), input(`Amount in ${currency}`, "amount")],
      effect: (field) => ({
        sum: spelledOut(amountIn(field), currency),
        check: async () => void atMost(amountIn(field), await readFree(seller, currency), currency),
        text: `goes to the bank of ${seller}.`,
        verb: `Pay out ${money(amountIn(field), currency)}`,
      }),
    },
    async (field) => payoutOutcome(seller, await once.send({ currency, amount: amountIn(field) }, WAIT)),
  );
}
