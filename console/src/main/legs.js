// Capturing and canceling one leg of a manual checkout.

/** @import { Field } from "./dialog.js" */
/** @import { Child } from "./dom.js" */
/** @import { Checkout, Leg, Timeline } from "./types.js" */
import { may } from "./actions.js";
import { atMost, minorUnits, spelledOut } from "./amounts.js";
import { call, url } from "./api.js";
import { CANCEL_SAVED, sendCancel } from "./cancels.js";
import { ask, input } from "./dialog.js";
import { h } from "./dom.js";
import { money } from "./format.js";
import { button } from "./parts.js";
import { division, nameOf } from "./shares.js";
import { followed } from "./toasts.js";

const ALONE = "The other legs must then be captured or canceled one by one.";

/** @type {(subject: string, answer: Checkout, seller: string, wanted: "captured" | "canceled") => Promise<string>} */
function outcome(subject, answer, seller, wanted) {
  /** @param {Checkout} checkout */
  const legIn = ({ legs }) => /** @type {Leg} */ (legs.find((leg) => nameOf(leg) === seller));
  /** @param {Checkout} checkout */
  const isOpen = (checkout) => !checkout.finished_at && ["pending", "capturing"].includes(legIn(checkout).status);
  return followed(answer, {
    subject,
    path: url`/v1/checkouts/${answer.id}`,
    isOpen,
    outcome: (now) => {
      const { status, decline_code } = legIn(now);
      if (status !== wanted && !isOpen(now)) {
        throw new Error(`the leg wasn't ${wanted}: it is ${status}${decline_code ? ` (${decline_code})` : ""}`);
      }
      return wanted === "canceled" && isOpen(now) ? CANCEL_SAVED : `The leg of ${seller} is ${status}.`;
    },
  });
}

/** @type {(checkout: Checkout, leg: Leg) => void} */
function capture({ id, currency }, leg) {
  const [seller, amount] = [nameOf(leg), leg.amount];
  const title = `Capture the leg of ${seller}`;
  /** @param {Field} field */
  const amountIn = (field) => atMost(minorUnits(field("amount"), currency), amount, currency);
  ask(
    {
      title,
      lead: `A leg is captured once, for up to ${money(amount, currency)}. Fee and tax shrink in proportion. ${ALONE}`,
      fields: [input(`Amount in ${currency}`, "amount")],
      effect: (field) => ({
        sum: spelledOut(amountIn(field), currency),
        text:
          division([leg], amountIn(field), currency) ||
          `is charged to the shopper, of the ${money(amount, currency)} that was ordered.`,
        verb: `Capture ${money(amountIn(field), currency)}`,
      }),
    },
    async (field) => {
      const path = url`/v1/checkouts/${id}/legs/${seller}/capture?wait=5`;
      return outcome(`${title} in ${id}`, await call("POST", path, { amount: amountIn(field) }), seller, "captured");
    },
  );
}

/** @type {(checkout: Checkout, leg: Leg) => void} */
function cancel({ id, currency }, leg) {
  const [seller, amount] = [nameOf(leg), leg.amount];
  const title = `Cancel the leg of ${seller}`;
  ask(
    {
      title,
      lead: `It can't be captured afterwards. ${ALONE}`,
      effect: {
        sum: spelledOut(amount, currency),
        text: division([leg], amount, currency) || "stays with the shopper.",
        verb: `Cancel the sale of ${money(amount, currency)}`,
      },
    },
    async () =>
      outcome(
        `${title} in ${id}`,
        await sendCancel(id, url`/v1/checkouts/${id}/legs/${seller}/cancel`),
        seller,
        "canceled",
      ),
  );
}

/** @type {(checkout: Timeline, leg: Leg) => Child} */
export const legActions = (checkout, leg) =>
  (may("checkout") || may("support")) &&
  checkout.phase === "held" &&
  leg.status === "pending" &&
  h(
    "div.actions",
    {},
    may("checkout") && button("Capture leg", () => capture(checkout, leg)),
    button("Cancel leg", () => cancel(checkout, leg)),
  );
