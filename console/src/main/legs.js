// Capturing and canceling one leg of a manual checkout. At a gateway with one capture, the last leg's decision charges for all.

/** @import { Effect, Field } from "./dialog.js" */
/** @import { Child } from "./dom.js" */
/** @import { Checkout, Leg, Timeline } from "./types.js" */
import { may } from "./actions.js";
import { atMost, minorUnits, spelledOut } from "./amounts.js";
import { call, url } from "./api.js";
import { CANCEL_SAVED, sendCancel } from "./cancels.js";
import { ask, askOnceRead, input } from "./dialog.js";
import { h } from "./dom.js";
import { money, plural } from "./format.js";
import { button, notice } from "./parts.js";
import { readCheckout } from "./refunded.js";
import { division, nameOf } from "./shares.js";
import { followed } from "./toasts.js";

const ALONE = "The other legs must then be captured or canceled one by one.";

/** @type {(checkout: Checkout, seller: string) => Leg} */
const legIn = ({ legs }, seller) => /** @type {Leg} */ (legs.find((leg) => nameOf(leg) === seller));

/** The terms of the legs in this state that share the order's one capture. @type {(checkout: Checkout, status: string) => NonNullable<Leg["capture"]>[]} */
const shared = ({ one_capture, legs }, status) =>
  legs.flatMap((leg) => (one_capture && leg.status === status && leg.capture ? [leg.capture] : []));

/** @param {{amount: number}[]} terms */
const sumOf = (terms) => terms.reduce((all, { amount }) => all + amount, 0);

/** Whether the one capture still waits for a leg, other than this seller's. @type {(checkout: Checkout, seller?: string) => boolean} */
const awaitsOthers = ({ one_capture = false, legs }, seller) =>
  one_capture && legs.some((leg) => leg.status === "pending" && nameOf(leg) !== seller);

/** The legs that this seller's decision would have charged with it. @type {(checkout: Checkout, seller: string) => ReturnType<typeof shared>} */
const chargedWith = (checkout, seller) => (awaitsOthers(checkout, seller) ? [] : shared(checkout, "capturing"));

/** @type {(terms: ReturnType<typeof shared>, currency: string) => string} */
const whoPays = (terms, currency) => division(terms, sumOf(terms), currency) || "is charged to the shopper.";

/** @type {(subject: string, answer: Checkout, seller: string, wanted: "captured" | "canceled") => Promise<string>} */
function outcome(subject, answer, seller, wanted) {
  const { currency } = answer;
  /** @param {Checkout} checkout */
  const isUndecided = (checkout) =>
    !checkout.finished_at && ["pending", "capturing"].includes(legIn(checkout, seller).status);
  /** @param {Checkout} checkout */
  const isOpen = (checkout) =>
    awaitsOthers(checkout)
      ? legIn(checkout, seller).status === "pending"
      : isUndecided(checkout) || shared(checkout, "capturing").length > 0;
  return followed(answer, {
    subject,
    path: url`/v1/checkouts/${answer.id}`,
    isOpen,
    outcome: (now) => {
      const { status, decline_code } = legIn(now, seller);
      if (status !== wanted && !isUndecided(now)) {
        throw new Error(`the leg wasn't ${wanted}: it is ${status}${decline_code ? ` (${decline_code})` : ""}`);
      }
      if (wanted === "canceled" && isUndecided(now)) {
        return CANCEL_SAVED;
      }
      if (awaitsOthers(now)) {
        const done = wanted === "canceled" ? "is canceled" : "is saved for the capture";
        return `The leg of ${seller} ${done}. Nothing is charged until the last leg is captured or canceled.`;
      }
      const [asked, taken, declined] = ["capturing", "captured", "declined"].map((state) => sumOf(shared(now, state)));
      if (declined) {
        throw new Error(
          `the leg is canceled, but the capture of ${money(declined, currency)} for the others was declined`,
        );
      }
      const all = asked
        ? ` The order's capture of ${money(asked + (taken ?? 0), currency)} is under way.`
        : taken && ` The order is captured for ${money(taken, currency)}.`;
      return `The leg of ${seller} is ${status}.${all || ""}`;
    },
  });
}

/** What the dialog stated holds only while the other legs are as they were. @type {(seen: Checkout, seller: string) => Promise<void>} */
async function requireOthersAsSeen(seen, seller) {
  const now = seen.one_capture ? await readCheckout(seen.id) : seen;
  /** @param {Checkout} checkout */
  const stated = (checkout) => JSON.stringify([awaitsOthers(checkout, seller), chargedWith(checkout, seller)]);
  // After a lost answer the leg itself has moved on, and the request is only repeated.
  if (legIn(now, seller).status === "pending" && stated(now) !== stated(seen)) {
    throw new Error("nothing was sent, since another leg has been decided meanwhile; close this and look again");
  }
}

/** @type {(checkout: Checkout, leg: Leg, amount: number) => Effect} */
function captureEffect(checkout, leg, amount) {
  const { currency } = checkout;
  const sum = spelledOut(amount, currency);
  const divided = division([leg], amount, currency);
  if (awaitsOthers(checkout, nameOf(leg))) {
    const text = "is saved for the order's one capture. Nothing is charged until the last leg is captured or canceled.";
    return { sum, text: divided ? `${text} It ${divided}` : text, verb: `Capture ${money(amount, currency)} later` };
  }
  const own = divided || `is charged to the shopper, of the ${money(leg.amount, currency)} that was ordered.`;
  const others = chargedWith(checkout, nameOf(leg));
  const total = amount + sumOf(others);
  const theirs = `${money(sumOf(others), currency)} for ${plural(others.length, "other leg")} ${whoPays(others, currency)}`;
  return {
    sum: spelledOut(total, currency),
    text: others.length ? `is the order's one capture. ${sum} for this leg ${own} ${theirs}` : own,
    verb: `Capture ${money(total, currency)}`,
  };
}

/** @type {(checkout: Checkout, leg: Leg) => void} */
function capture(checkout, leg) {
  const { id, currency } = checkout;
  const [seller, amount] = [nameOf(leg), leg.amount];
  const title = `Capture the leg of ${seller}`;
  /** @param {Field} field */
  const amountIn = (field) => atMost(minorUnits(field("amount"), currency), amount, currency);
  ask(
    {
      title,
      lead: `A leg is captured once, for up to ${money(amount, currency)}. Fee and tax shrink in proportion. ${ALONE}`,
      fields: [input(`Amount in ${currency}`, "amount")],
      effect: (field) => captureEffect(checkout, leg, amountIn(field)),
    },
    async (field) => {
      await requireOthersAsSeen(checkout, seller);
      const path = url`/v1/checkouts/${id}/legs/${seller}/capture?wait=5`;
      return outcome(`${title} in ${id}`, await call("POST", path, { amount: amountIn(field) }), seller, "captured");
    },
  );
}

/** @type {(checkout: Checkout, leg: Leg) => Effect} */
function cancelEffect(checkout, leg) {
  const { currency } = checkout;
  const [dropped, own] = [
    money(leg.amount, currency),
    division([leg], leg.amount, currency) || "stays with the shopper.",
  ];
  const others = chargedWith(checkout, nameOf(leg));
  if (others.length === 0) {
    return { sum: spelledOut(leg.amount, currency), text: own, verb: `Cancel the sale of ${dropped}` };
  }
  return {
    sum: spelledOut(sumOf(others), currency),
    text: `${whoPays(others, currency)} That is for ${plural(others.length, "other leg")}, whose capture waits only for this one. This leg's ${dropped} ${own}`,
    verb: `Cancel ${dropped}, and capture ${money(sumOf(others), currency)}`,
  };
}

/** @type {(checkout: Checkout, leg: Leg) => void} */
function cancel(checkout, leg) {
  const [id, seller] = [checkout.id, nameOf(leg)];
  const title = `Cancel the leg of ${seller}`;
  ask({ title, lead: `It can't be captured afterwards. ${ALONE}`, effect: cancelEffect(checkout, leg) }, async () => {
    await requireOthersAsSeen(checkout, seller);
    const answer = await sendCancel(id, url`/v1/checkouts/${id}/legs/${seller}/cancel`);
    return outcome(`${title} in ${id}`, answer, seller, "canceled");
  });
}

/** The page may be seconds old, which matters where the other legs do. @type {(checkout: Checkout, leg: Leg, dialog: typeof cancel) => unknown} */
const open = (checkout, leg, dialog) =>
  checkout.one_capture
    ? askOnceRead(`Checkout ${checkout.id}`, readCheckout(checkout.id), (now) => dialog(now, leg))
    : dialog(checkout, leg);

/** @type {(checkout: Timeline, leg: Leg) => Child} */
export const legActions = (checkout, leg) =>
  (may("checkout") || may("support")) &&
  checkout.phase === "held" &&
  leg.status === "pending" &&
  h(
    "div.actions",
    {},
    may("checkout") && button("Capture leg", () => open(checkout, leg, capture)),
    button("Cancel leg", () => open(checkout, leg, cancel)),
  );

/** @param {Checkout} checkout */
export function sharedCaptureNotice(checkout) {
  const saved = sumOf(shared(checkout, "capturing"));
  return (
    saved > 0 &&
    awaitsOthers(checkout) &&
    notice(
      "busy",
      `${money(saved, checkout.currency)} waits for the last leg`,
      "This gateway allows one capture for an order. It is made once every leg is captured or canceled.",
    )
  );
}
