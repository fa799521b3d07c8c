// Capturing and canceling one leg of a manual checkout.

/** @import { Child } from "./dom.js" */
/** @import { Checkout, Leg, Timeline } from "./types.js" */
import { may } from "./actions.js";
import { call, url } from "./api.js";
import { ask, input } from "./dialog.js";
import { h } from "./dom.js";
import { minorUnits, money } from "./format.js";
import { button } from "./parts.js";

const ALONE = "The other legs must then be captured or canceled one by one.";

/** @type {(checkout: Checkout, seller: string) => string} */
const outcome = ({ legs }, seller) => `The leg of ${seller} is ${legs.find((leg) => leg.seller === seller)?.status}.`;

/** @type {(checkout: Checkout, leg: Leg) => void} */
function capture({ id, currency }, { seller, amount }) {
  ask(
    {
      title: `Capture the leg of ${seller}`,
      lead: `A leg is captured once, for up to ${money(amount, currency)}. Fee and tax shrink in proportion. ${ALONE}`,
      verb: "Capture leg",
      fields: [input(`Amount in ${currency}`, "amount")],
    },
    async (field) => {
      const body = { amount: minorUnits(field("amount"), currency) };
      return outcome(await call("POST", url`/v1/checkouts/${id}/legs/${seller}/capture?wait=5`, body), seller);
    },
  );
}

/** @type {(checkout: Checkout, leg: Leg) => void} */
function cancel({ id }, { seller }) {
  ask(
    { title: `Cancel the leg of ${seller}`, lead: `It can't be captured afterwards. ${ALONE}`, verb: "Cancel leg" },
    async () => outcome(await call("POST", url`/v1/checkouts/${id}/legs/${seller}/cancel`), seller),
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
