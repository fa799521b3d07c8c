// Everything that moves money.

/** @import { Amount, Checkout, Leg, Tally, Transfer } from "./types.js" */
import { call, get, session, url } from "./api.js";
import { ask, choice, input } from "./dialog.js";
import { minorUnits, money, plural, words } from "./format.js";
import { Once } from "./once.js";
import { notice } from "./parts.js";
import { leftOf } from "./refunded.js";

/** Whether to offer a call that needs this scope. The node checks it again. @param {string} scope */
export const may = (scope) => session.scope === "admin" || session.scope === scope;

/** Shows what was sent last time, if nobody knows what came of it. @param {Once} once */
function doubtAbout(once) {
  const doubt = once.doubt();
  return (
    doubt &&
    notice(
      "warn",
      `The last ${once.noun} may have gone through`,
      `Its answer was lost. It keeps its id, ${doubt.id}, so sending it again can't pay twice.`,
    )
  );
}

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

/** @type {(checkout: Checkout) => void} */
export function refund({ id, legs, currency }) {
  const once = new Once("refund", id, (refund) => url`/v1/checkouts/${id}/refunds/${refund}?wait=5`);
  const typed = once.doubt()?.typed;
  const sellers = choice(
    "Seller",
    "seller",
    legs
      .filter((leg) => leg.status === "captured")
      .map((leg) => [leg.seller, `${money(leftOf(leg), currency)} left · ${leg.seller}`]),
    typed?.seller,
  );
  ask(
    {
      title: `Refund checkout ${id}`,
      lead: "The fee and the tax go back in proportion. A refund can't be undone.",
      verb: "Refund",
      fields: [
        doubtAbout(once),
        sellers,
        input(`Amount in ${currency}`, "amount", typed?.amount),
        reasonField(typed?.reason),
      ],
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
        await once.send(
          { seller, amount, reason },
          { seller, amount: minorUnits(amount, currency), refund_reason: reason },
        ),
        left,
      );
    },
  );
}

/** @param {string} [typed] */
const reasonField = (typed) => input("Reason (optional)", "reason", typed, false);

/** @param {Checkout} checkout */
export function refundAll({ id, currency }) {
  const once = new Once("refund", `${id}/all`, (refund) => url`/v1/checkouts/${id}/full-refunds/${refund}?wait=5`);
  ask(
    {
      title: `Refund all that remains of ${id}`,
      lead: "Each seller's leg gets a refund of what it has left. That can't be undone.",
      verb: "Give back all",
      fields: [doubtAbout(once), reasonField(once.doubt()?.typed.reason)],
    },
    async (field) => {
      /** @type {Transfer} */
      const made = await once.send({ reason: field("reason") }, { refund_reason: field("reason") });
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
    const checkout = await call("POST", url`/v1/checkouts/${id}/${action}`);
    return `The checkout is ${checkout.status}.`;
  });
}

/** @type {(seller: string, currency: string, payable: string) => void} */
export function payOut(seller, currency, payable) {
  const once = new Once("payout", `${seller}/${currency}`, (id) => url`/v1/sellers/${seller}/payouts/${id}?wait=5`);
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
      fields: [doubtAbout(once), input(`Amount in ${currency}`, "amount", once.doubt()?.typed.amount)],
    },
    async (field) => {
      const amount = field("amount");
      return outcome("Payout", await once.send({ amount }, { currency, amount: minorUnits(amount, currency) }), left);
    },
  );
}

/** Asks for the terms, and then shows what they come to. */
export function startRun() {
  const once = new Once("run", "", (id) => url`/v1/payout-runs/${id}`);
  const typed = once.doubt()?.typed;
  ask(
    {
      title: "Start a payout run",
      lead: "Every seller whose payable balance is above the minimum is paid all of it, unless their payouts are held.",
      verb: "See the total",
      fields: [
        doubtAbout(once),
        input("Currency", "currency", typed?.currency ?? "USD"),
        input("Minimum", "minimum", typed?.minimum ?? "10"),
      ],
    },
    async (field) => {
      const [currency, minimum] = [field("currency").toUpperCase(), field("minimum")];
      const terms = { currency, minimum: minorUnits(minimum, currency, 0) };
      /** @type {{due: Tally, held: Tally}} */
      const { due, held } = await get(
        url`/v1/payout-run-preview?currency=${currency}&minimum=${String(terms.minimum)}`,
      );
      ask(
        {
          title: `Pay ${money(due.amount, currency)} to ${plural(due.count, "seller")}`,
          lead: `That is what the balances above ${money(terms.minimum, currency)} come to now. The run pays each as it finds it, and a payout can't be undone.`,
          verb: "Pay all sellers",
          fields: [
            doubtAbout(once),
            held.count > 0 &&
              notice(
                "warn",
                `${money(held.amount, currency)} stays unpaid`,
                `The payouts of ${plural(held.count, "seller")} are held.`,
              ),
          ],
        },
        async () => {
          /** @type {{id: string}} */
          const { id } = await once.send({ currency, minimum }, terms);
          location.hash = url`#/payouts/${id}`;
          return `The run ${id} has started.`;
        },
      );
    },
  );
}
