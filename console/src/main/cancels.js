// Cancels of a checkout or a leg, which the API confirms only once the gateway has answered the void.

/** @import { Checkout, Timeline } from "./types.js" */
import { Problem, call, get, url } from "./api.js";

export const CANCEL_SAVED = "The cancel is saved, and waits for the gateway.";

/** It still reads as it did, though nothing can stop its undoing. @param {Timeline} checkout */
export const hidesUndoing = ({ phase, status }) => phase === "undoing" && !status.startsWith("compensat");

/** In an outage the answer is 504, and the timeline then tells whether it is saved. @type {(checkout: string, path: string) => Promise<Checkout>} */
export async function sendCancel(checkout, path) {
  try {
    return await call("POST", path);
  } catch (failure) {
    /** @type {Timeline | undefined} */
    const now =
      failure instanceof Problem && failure.status === 504
        ? await get(url`/v1/checkouts/${checkout}/timeline`).catch(() => undefined)
        : undefined;
    if (now?.phase === "undoing" || now?.phase === "compensated") {
      return now;
    }
    throw failure;
  }
}
