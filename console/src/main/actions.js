// Everything that moves money.

/** @import { Amount, Checkout, Leg, Refund, Run, Tally, Transfer } from "./types.js" */
import { call, get, session, url } from "./api.js";
import { ask, choice, input } from "./dialog.js";
import { minorUnits, money, plural, words } from "./format.js";
import { readHolds } from "./holds.js";
import { Once } from "./once.js";
import { notice } from "./parts.js";
import { leftOf } from "./refunded.js";

/** Whether to offer a call that needs this scope. The node checks it again. @param {string} scope */
export const may = (scope) => session.scope === "admin" || session.scope === scope;

const WAIT = "?wait=5";

/**
 * The words for a transfer that is made or under way. One that failed keeps the dialog open.
 *
 * @type {(noun: string, transfer: Transfer, left: () => Promise<Amount>) => Promise<string>}
 */
async function outcome(noun, { amount, currency, status, reason = "" }, left) {
  if (status === "failed") {
    const tooMuch = ["exceeds_captured", "insufficient_funds"].includes(reason);
    const why = reason === "held" ? "this seller's payouts are held" : words(reason).toLowerCase();
    throw new Error(`nothing was paid: ${tooMuch ? `only ${money(await left(), currency)} is left` : why}`);
  }
  return `${noun} of ${money(amount, currency)}: ${status === "pending" ? "saved, and waiting for the gateway" : status}.`;
}

/** Only the checkout's list of refunds says so. @type {(saved: Transfer, listed: Refund[]) => boolean} */
const hasFailedLate = (saved, listed) => listed.some((each) => each.id === saved.id && each.failed_late);

/** @type {(checkout: Checkout, refunds: Refund[]) => void} */
export function refund({ id, legs, currency }, refunds) {
  const once = new Once(
    "refund",
    url`/v1/checkouts/${id}/refunds`,
    (saved) => `of ${money(saved.amount, currency)}`,
    (saved) => (hasFailedLate(saved, refunds) ? "failed later, and the shopper didn't get it" : undefined),
  );
  const sellers = choice(
    "Seller",
    "seller",
    legs
      .filter((leg) => leg.status === "captured")
      .map((leg) => [leg.seller, `${money(leftOf(leg), currency)} left · ${leg.seller}`]),
  );
  ask(
    {
      title: `Refund checkout ${id}`,
      lead: "The fee and the tax go back in proportion. A refund can't be undone.",
      verb: "Refund",
      fields: [once.element, sellers, input(`Amount in ${currency}`, "amount"), reasonField()],
    },
    async (field) => {
      const [seller, amount, reason] = [field("seller"), field("amount"), field("reason")];
      const left = async () => {
        /** @type {Checkout} */
        const now = await get(url`/v1/checkouts/${id}`);
        return leftOf(/** @type {Leg} */ (now.legs.find((leg) => leg.seller === seller)));
      };
      return outcome(
        "Refund",
        await once.send({ seller, amount: minorUnits(amount, currency), refund_reason: reason }, WAIT),
        left,
      );
    },
  );
}

const reasonField = () => input("Reason (optional)", "reason", "", false);

/** @type {(checkout: Checkout, refunds: Refund[]) => void} */
export function refundAll({ id, currency }, refunds) {
  const list = url`/v1/checkouts/${id}/full-refunds`;
  /** @type {Once<Transfer & {refunds: Refund[]}>} */
  const once = new Once(
    "refund",
    list,
    (saved) => `of all that remained, ${money(saved.amount, currency)},`,
    (saved) => {
      if (saved.status === "failed") {
        return "was declined in whole or in part; the list of refunds shows which";
      }
      return saved.refunds.some((part) => hasFailedLate(part, refunds))
        ? "failed later in whole or in part; the list of refunds shows which"
        : undefined;
    },
    false,
  );
  ask(
    {
      title: `Refund all that remains of ${id}`,
      lead: "Each seller's leg gets a refund of what it has left. That can't be undone.",
      verb: "Give back all",
      fields: [once.element, reasonField()],
    },
    async (field) => {
      const made = await once.send({ refund_reason: field("reason") }, WAIT);
      if (made.status === "failed") {
        throw new Error("the gateway declined some of it; the list of refunds shows which");
      }
      return outcome("Refund", { ...made, currency }, async () => 0);
    },
  );
}

/** @type {(id: string, action: "capture" | "cancel") => void} */
export function signal(id, action) {
  const lead = {
    capture: "The held funds are taken, and the sellers are credited.",
    cancel: "The hold is released, and whatever was captured is refunded.",
  };
  ask({ title: `${words(action)} checkout ${id}`, lead: lead[action], verb: `${words(action)} checkout` }, async () => {
    /** @type {Checkout} */
    const checkout = await call("POST", url`/v1/checkouts/${id}/${action}` + WAIT);
    return checkout.finished_at ? `The checkout is ${checkout.status}.` : `The ${action} is under way.`;
  });
}

/** @type {(seller: string, currency: string, payable: string) => void} */
export function payOut(seller, currency, payable) {
  const once = new Once(
    "payout",
    url`/v1/sellers/${seller}/payouts`,
    (saved) => `of ${money(saved.amount, saved.currency)}`,
    (saved) =>
      saved.returned_amount ? `was made, but ${money(saved.returned_amount, saved.currency)} came back` : undefined,
  );
  const left = async () => {
    /** @type {{balance: Amount}} */
    const account = await get(url`/v1/accounts/seller:${seller}:payable?currency=${currency}`);
    return account.balance > 0 ? account.balance : 0;
  };
  ask(
    {
      title: `Pay out to ${seller}`,
      lead: `${payable} is payable. A payout can't be undone.`,
      verb: "Pay out",
      fields: [once.element, input(`Amount in ${currency}`, "amount")],
    },
    async (field) => {
      const amount = minorUnits(field("amount"), currency);
      return outcome("Payout", await once.send({ currency, amount }, WAIT), left);
    },
  );
}

/** Asks for the terms, and then shows what they come to. */
export function startRun() {
  ask(
    {
      title: "Start a payout run",
      lead: "Every seller whose payable balance is above the minimum is paid all of it, unless their payouts are held.",
      verb: "See the total",
      fields: [input("Currency", "currency", "USD"), input("Minimum", "minimum", "10")],
    },
    async (field) => {
      const [currency, minimum] = [field("currency").toUpperCase(), field("minimum")];
      const terms = { currency, minimum: minorUnits(minimum, currency, 0) };
      /** @type {{due: Tally, held: Tally}} */
      const { due, held } = await get(
        url`/v1/payout-run-preview?currency=${currency}&minimum=${String(terms.minimum)}`,
      );
      const isAllHeld = (await readHolds()).length > 0;
      /** @type {Once<Run>} */
      const once = new Once(
        "run",
        "/v1/payout-runs",
        (saved) => `for ${saved.currency} above ${money(saved.minimum, saved.currency)}`,
      );
      ask(
        {
          title: `Pay ${money(due.amount, currency)} to ${plural(due.count, "seller")}`,
          lead: `That is what the balances above ${money(terms.minimum, currency)} come to now. The run pays each as it finds it, and a payout can't be undone.`,
          verb: "Pay all sellers",
          fields: [
            once.element,
            isAllHeld && notice("warn", "All payouts are held", "The run waits, and pays once that hold is released."),
            held.count > 0 &&
              notice(
                "warn",
                `${money(held.amount, currency)} stays unpaid`,
                `The payouts of ${plural(held.count, "seller")} are held.`,
              ),
          ],
        },
        async () => {
          const { id } = await once.send(terms);
          location.hash = url`#/payouts/${id}`;
          return `The run ${id} has started.`;
        },
      );
    },
  );
}
