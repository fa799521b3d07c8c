// Word of what came of an action. A success fades, and a failure stays until it is dismissed.

import { get } from "./api.js";
import { h } from "./dom.js";
import { sentence } from "./format.js";
import { button } from "./parts.js";

const SUCCESS_MS = 5000;
const FOLLOW_EVERY_MS = 2000;

/** Fired on `window` when the page should be read again at once. */
export const CHANGED = "tpay-changed";

export const toasts = h("div.toasts");

/** @param {string} text */
export function tellSuccess(text) {
  toasts.querySelector(".toast:not(.failed)")?.remove();
  const shown = h("div.toast", { role: "status" }, text);
  toasts.append(shown);
  setTimeout(() => shown.remove(), SUCCESS_MS);
}

/** The user may be on another page by now, so it names what failed. @type {(subject: string, failure: unknown) => void} */
export function tellFailure(subject, failure) {
  const shown = h(
    "div.toast.failed",
    { role: "alert" },
    h("div", {}, h("b", {}, subject), h("p", {}, sentence(failure))),
    button("Dismiss", () => shown.remove()),
  );
  toasts.append(shown);
}

/** Runs something that needs no question, and tells how it went. @type {(subject: string, action: () => Promise<string>) => Promise<void>} */
export async function perform(subject, action) {
  await action().then(tellSuccess, (failure) => tellFailure(subject, failure));
  dispatchEvent(new Event(CHANGED));
}

/**
 * The words for a payment. If it is still under way, it is read again until it ends, and the user is then told how.
 *
 * @template T
 * @param {T} payment
 * @param {object} how
 * @param {string} how.subject
 * @param {string} how.path
 * @param {(payment: T) => boolean} how.isOpen
 * @param {(payment: T) => string | Promise<string>} how.outcome throws if it failed
 */
export async function followed(payment, { subject, path, isOpen, outcome }) {
  const follow = async () => {
    let now = payment;
    while (isOpen(now)) {
      await new Promise((wake) => setTimeout(wake, FOLLOW_EVERY_MS));
      now = await get(path).catch(() => now);
    }
    await perform(subject, async () => outcome(now));
  };
  if (isOpen(payment)) {
    follow();
  }
  return outcome(payment);
}
