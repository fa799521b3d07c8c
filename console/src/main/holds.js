// Holds on payouts, of one seller or of all.

/** @import { Hold } from "./types.js" */
import { may } from "./actions.js";
import { call, get, url } from "./api.js";
import { ask, input } from "./dialog.js";
import { keyed } from "./dom.js";
import { time } from "./format.js";
import { newId } from "./once.js";
import { button, notice } from "./parts.js";

/** @param {string} [seller] all sellers, if left out */
const pathOf = (seller) => (seller ? url`/v1/sellers/${seller}/payout-holds` : "/v1/payout-holds");

/** @param {string} [seller] */
const whose = (seller) => (seller ? `the payouts of ${seller}` : "all payouts");

/** The active ones. @type {(seller?: string) => Promise<Hold[]>} */
export const readHolds = async (seller) => /** @type {{holds: Hold[]}} */ (await get(pathOf(seller))).holds;

/** @param {string} [seller] */
function place(seller) {
  const id = newId("hold");
  ask(
    {
      title: `Hold ${whose(seller)}`,
      lead: "No new payout starts until the hold is released. Those that are under way finish.",
      verb: "Place the hold",
      fields: input("Reason", "reason"),
    },
    async (field) => {
      await call("PUT", `${pathOf(seller)}/${id}`, { reason: field("reason") });
      return "The hold is in force.";
    },
  );
}

/** @param {Hold} hold */
const release = ({ id, seller, reason }) =>
  ask(
    {
      title: `Release the hold on ${whose(seller)}`,
      lead: `It was placed for this reason: ${reason}`,
      verb: "Release the hold",
    },
    async () => {
      await call("DELETE", pathOf(seller) + url`/${id}`);
      return "The hold is released.";
    },
  );

/** @param {string} [seller] */
export const holdButton = (seller) =>
  (may("payouts") || may("adjustments")) && button(seller ? "Hold payouts" : "Hold all payouts", () => place(seller));

/** @param {Hold[]} holds */
export const holdNotices = (holds) =>
  holds.map((hold) =>
    keyed(
      `${hold.seller}/${hold.id}`,
      notice(
        "warn",
        hold.seller ? "This seller's payouts are held" : "All payouts are held",
        `${hold.reason} · by the key ${hold.key}, ${time(hold.created_at)} UTC`,
        may("payouts") && button("Release the hold", () => release(hold)),
      ),
    ),
  );
