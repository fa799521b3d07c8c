// Everything that moves money.

/** @import { Amount, Break, Checkout, Leg, Transfer } from "./types.js" */
import { call, get, session, url } from "./api.js";
import { ask, choice, input } from "./dialog.js";
import { minorUnits, money, words } from "./format.js";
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
    throw new Error(
      `nothing was paid: ${tooMuch ? `only ${money(await left(), currency)} is left` : words(reason).toLowerCase()}`,
    );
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
      .map((leg) => [leg.seller, `${leg.seller} (${money(leftOf(leg), currency)} left)`]),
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

export function startRun() {
  const once = new Once("run", "", (id) => url`/v1/payout-runs/${id}`);
  const typed = once.doubt()?.typed;
  ask(
    {
      title: "Start a payout run",
      lead: "Every seller whose payable balance is above the minimum is paid all of it, unless their payouts are held.",
      verb: "Pay all sellers",
      fields: [
        doubtAbout(once),
        input("Currency", "currency", typed?.currency ?? "USD"),
        input("Minimum", "minimum", typed?.minimum ?? "10"),
      ],
    },
    async (field) => {
      const [currency, minimum] = [field("currency"), field("minimum")];
      /** @type {{id: string}} */
      const { id } = await once.send({ currency, minimum }, { currency, minimum: minorUnits(minimum, currency) });
      return `The run ${id} has started.`;
    },
  );
}

/** @param {Break} open */
export function resolve({ id, seller }) {
  /** @type {[string, string][]} */
  const bearers = [["write_off", "The platform (write it off)"]];
  if (seller) {
    bearers.push(["seller", `The seller ${seller}`]);
  }
  ask(
    {
      title: `Resolve break ${id}`,
      lead: "A new entry moves the difference out of the suspense account.",
      verb: "Resolve",
      fields: [choice("Whose difference is it?", "resolution", bearers), input("Reason", "note")],
    },
    async (field) => {
      await call("POST", url`/v1/reconciliation/breaks/${id}/resolve`, {
        resolution: field("resolution"),
        note: field("note"),
      });
      return `The break ${id} is resolved.`;
    },
  );
}
