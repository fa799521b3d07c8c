/** @import { Checkout, Paged, Refund } from "../types.js" */
import { get, url } from "../api.js";
import { h } from "../dom.js";
import { money, sentence, time, words } from "../format.js";
import { badge, code, name, notice, quiet, section, table } from "../parts.js";
import { nameOf, tenders } from "../shares.js";

/** @typedef {Paged & {refunds: Refund[], failure?: unknown}} Refunds */

/** @type {(id: string) => Promise<Refunds>} */
export const readRefunds = (id) =>
  get(url`/v1/checkouts/${id}/refunds?limit=200`).catch((failure) => ({ refunds: [], more: false, failure }));

/** @param {Record<string, string>} [metadata] */
export const labels = (metadata) =>
  metadata && Object.entries(metadata).map(([name, value]) => h("div", {}, quiet(`${name}: `), value));

/** @param {Refund} refund */
const outcome = ({ status, reason, decline_code, failed_late }) => [
  failed_late ? [badge("failed_later"), h("div.quiet", {}, "The shopper didn't get it")] : [badge(status)],
  [reason && h("div.quiet", {}, decline_code ? code(decline_code) : words(reason))],
];

/** @type {(checkout: Checkout, list: Refunds) => Element | false} */
export const refundsSection = ({ currency }, { refunds, more, failure }) =>
  (refunds.length > 0 || failure !== undefined) &&
  section(
    "Refunds",
    more && quiet("Only the latest are shown"),
    failure
      ? notice("warn", "The refunds can't be read now", sentence(failure))
      : table(refunds, [
          ["Refund", (each) => [h("strong", {}, name(each.id)), h("div.quiet", {}, `${time(each.created_at)} UTC`)]],
          ["Seller", (each) => name(nameOf(each))],
          ["Status", outcome],
          ["Reason", (each) => h("div", {}, each.refund_reason, labels(each.metadata)), "wide"],
          ["By key", (each) => each.key && name(each.key)],
          [
            "Amount",
            (each) => [
              money(each.amount, currency),
              tenders(each, currency),
              each.platform_share !== undefined &&
                h("div.quiet", {}, `the platform bears ${money(each.platform_share, currency)}`),
            ],
            "number",
          ],
        ]),
  );
