// Everything that moves money. Each dialog picks its id when it opens, so sending it twice can't pay twice.

/** @import { Break, Checkout, Transfer } from "./types.js" */
import { call, session, url } from "./api.js";
import { ask, choice, input } from "./dialog.js";
import { minorUnits, money, words } from "./format.js";

/** Whether to offer a call that needs this scope. The node checks it again. @param {string} scope */
export const may = (scope) => session.scope === "admin" || session.scope === scope;

/** @param {string} prefix */
export function newId(prefix) {
  const bytes = crypto.getRandomValues(new Uint8Array(6));
  return `${prefix}-${Array.from(bytes, (byte) => byte.toString(16).padStart(2, "0")).join("")}`;
}

/** @type {(noun: string, transfer: Transfer) => string} */
const outcome = (noun, { amount, currency, status, reason }) =>
  `${noun} of ${money(amount, currency)}: ${status}${reason ? ` (${words(reason).toLowerCase()})` : ""}.`;

/** @param {Checkout} checkout */
export function refund({ id, legs, currency }) {
  const path = url`/v1/checkouts/${id}/refunds/${newId("refund")}?wait=5`;
  const sellers = choice(
    "Seller",
    "seller",
    legs.map((leg) => [leg.seller, `${leg.seller} (${money(leg.amount, currency)})`]),
  );
  ask(
    {
      title: "Refund the shopper",
      lead: "The fee and the tax go back in proportion. A refund can't be undone.",
      verb: "Refund",
      fields: [sellers, input(`Amount in ${currency}`, "amount")],
    },
    async (field) =>
      outcome(
        "Refund",
        await call("PUT", path, { seller: field("seller"), amount: minorUnits(field("amount"), currency) }),
      ),
  );
}

/** @type {(id: string, action: "capture" | "cancel") => void} */
export function signal(id, action) {
  const lead = {
    capture: "The held funds are taken, and the sellers are credited.",
    cancel: "The hold is released, and whatever was captured is refunded.",
  };
  ask({ title: `${words(action)} this checkout`, lead: lead[action], verb: `${words(action)} checkout` }, async () => {
    /** @type {Checkout} */
    const checkout = await call("POST", url`/v1/checkouts/${id}/${action}`);
    return `The checkout is ${checkout.status}.`;
  });
}

/** @type {(seller: string, currency: string, payable: string) => void} */
export function payOut(seller, currency, payable) {
  const path = url`/v1/sellers/${seller}/payouts/${newId("payout")}?wait=5`;
  ask(
    {
      title: `Pay out to ${seller}`,
      lead: `${payable} is payable. A payout can't be undone.`,
      verb: "Pay out",
      fields: input(`Amount in ${currency}`, "amount"),
    },
    async (field) =>
      outcome("Payout", await call("PUT", path, { currency, amount: minorUnits(field("amount"), currency) })),
  );
}

export function startRun() {
  const id = newId("run");
  ask(
    {
      title: "Start a payout run",
      lead: "Every seller whose payable balance is above the minimum is paid all of it, unless their payouts are held.",
      verb: "Pay all sellers",
      fields: [input("Currency", "currency", "USD"), input("Minimum", "minimum", "10")],
    },
    async (field) => {
      const currency = field("currency");
      await call("PUT", url`/v1/payout-runs/${id}`, { currency, minimum: minorUnits(field("minimum"), currency) });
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
