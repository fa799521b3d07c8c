/** @import { Checkout, Paged } from "../types.js" */
import { get, search, url } from "../api.js";
import { money, time } from "../format.js";
import { badge, checkoutLink, code, empty, heading, name, notice, pager, quiet, sum, table } from "../parts.js";
import { totalOf } from "../refunded.js";

/** @typedef {Paged & {checkouts: Checkout[], complete: boolean}} Found */

const ID = /^[A-Za-z0-9][\w.-]{0,63}$/;

/** @type {(parameters: Record<string, string | null>) => Promise<Found>} */
const find = (parameters) => get(`/v1/search/checkouts${search(parameters)}`);

/** Where the box at the top leads. A shopper may have the id of another's checkout. @param {string} term */
export async function placeOf(term) {
  const isShopper =
    ID.test(term) &&
    (await find({ shopper: term }).then(
      ({ checkouts }) => checkouts.length > 0,
      () => false,
    ));
  return isShopper ? url`#/checkouts?find=${term}` : url`#/checkouts/${term}`;
}

/** The checkouts of a shopper, or else that of an operation at the gateway. @type {(term: string, query: URLSearchParams) => Promise<Element[]>} */
export async function searchPage(term, query) {
  const ofShopper = ID.test(term) && (await find({ shopper: term, after: query.get("after") }));
  const found =
    ofShopper && (ofShopper.checkouts.length > 0 || query.has("after"))
      ? ofShopper
      : await find({ gateway_operation: term });
  const isCheckoutToo =
    found === ofShopper &&
    (await get(url`/v1/checkouts/${term}`).then(
      () => true,
      () => false,
    ));
  const shown = table(
    found.checkouts,
    [
      ["Amount", (each) => sum(totalOf(each), each.currency), "number"],
      ["Status", (each) => badge(each.status)],
      ["Checkout", (each) => [checkoutLink(each.id), each.decline_code && quiet(` ${each.decline_code}`)], "wide"],
      ["Shopper", (each) => name(each.shopper)],
      ["Refunded", (each) => each.refunded !== undefined && money(each.refunded, each.currency), "number"],
      ["Created (UTC)", (each) => quiet(time(each.created_at)), "number"],
    ],
    empty("Nothing has this id", "No checkout, shopper or gateway operation does. Ids are case-sensitive."),
  );
  return [
    heading("Search", code(term)),
    ...(found.complete ? [] : [notice("warn", "The index is behind", "Recent checkouts may be missing.")]),
    ...(isCheckoutToo
      ? [notice("busy", "These are the shopper's checkouts", ["There is also the checkout ", checkoutLink(term), "."])]
      : []),
    shown,
    pager(found, query),
  ];
}
