// The list of breaks, and resolving one.

/** @import { Break } from "../types.js" */
import { may } from "../actions.js";
import { minorUnits } from "../amounts.js";
import { call, url } from "../api.js";
import { ask, choice, input } from "../dialog.js";
import { h } from "../dom.js";
import { money, time, words } from "../format.js";
import { badge, button, checkoutLink, code, empty, facts, quiet, table } from "../parts.js";
import { nameOf, partyLink } from "../shares.js";

/** @type {[string, string][]} */
const DIRECTIONS = [
  ["none", "It moved no money"],
  ["in", "Money came in"],
  ["out", "Money went out"],
];

/** @param {Break["gateway"]} side */
const amount = (side) => (side ? money(side.amount, side.currency) : quiet("None"));

/** Who gains or loses what. @type {(surplus: Break["surplus"], resolution: string, seller?: string) => string} */
function effect(surplus, resolution, seller) {
  const [who, gains, loses] =
    resolution === "seller"
      ? [`The seller ${seller}`, "is credited", "is charged"]
      : ["The platform", "keeps", "writes off"];
  const moves = surplus.map(
    ({ amount, currency }) => `${amount > 0 ? gains : loses} ${money(Math.abs(amount), currency)}`,
  );
  return moves.length ? `${who} ${moves.join(" and ")}.` : "No money moves.";
}

/** For a row whose own amount can't be read. @type {(field: (name: string) => string) => Break["gateway"]} */
function moneyTyped(field) {
  const currency = field("currency").toUpperCase();
  const hasMoved = field("direction") !== "none";
  if (hasMoved !== Boolean(field("amount"))) {
    throw new Error(hasMoved ? "give the currency and the amount that moved" : "give no amount if no money moved");
  }
  return hasMoved ? { currency, amount: minorUnits(field("amount"), currency) } : undefined;
}

/** An unknown row has no surplus until someone says which way it went. @type {(open: Break, direction: string) => Break["surplus"]} */
function surplusOf({ surplus, gateway }, direction) {
  const sign = { in: 1, out: -1 }[direction];
  return sign && gateway ? [{ currency: gateway.currency, amount: sign * Math.abs(Number(gateway.amount)) }] : surplus;
}

/** @type {(open: Break, direction: string, resolution: string) => string} */
export const resolutionText = (open, direction, resolution) =>
  effect(surplusOf(open, direction), resolution, open.seller);

/** @param {Break} open */
function resolve(open) {
  const { id, seller, cause } = open;
  const lacksMoney = cause === "unknown_row" && !open.gateway;
  /** @type {[string, string][]} */
  const bearers = [["write_off", "The platform (write it off)"]];
  if (seller) {
    bearers.push(["seller", `The seller ${seller}`]);
  }
  ask(
    {
      title: `Resolve break ${id}`,
      lead: `${words(cause)}. A new entry moves the difference out of the suspense account, and can't be undone.`,
      fields: [
        facts({ "At the gateway": amount(open.gateway), "In the ledger": amount(open.ledger), "The row": open.detail }),
        cause === "unknown_row" && choice("What did it do at the gateway?", "direction", DIRECTIONS),
        lacksMoney && input("Currency, if money moved", "currency", "", false),
        lacksMoney && input("Amount, if money moved", "amount", "", false),
        choice("Whose difference is it?", "resolution", bearers),
        input("Reason", "note"),
      ],
      effect: (field) => {
        const gateway = lacksMoney ? moneyTyped(field) : open.gateway;
        return { text: resolutionText({ ...open, gateway }, field("direction"), field("resolution")), verb: "Resolve" };
      },
    },
    async (field) => {
      /** @type {Break} */
      const saved = await call("POST", url`/v1/reconciliation/breaks/${id}/resolve`, {
        resolution: field("resolution"),
        note: field("note"),
        version: open.version,
        direction: field("direction") || undefined,
        ...(lacksMoney && moneyTyped(field)),
      });
      if (saved.resolution !== "matched" && saved.note?.trim() !== field("note").trim()) {
        throw new Error(
          `your reason wasn't saved, since the key ${saved.key} had already resolved this break in that way`,
        );
      }
      return `The break ${id} is resolved.`;
    },
  );
}

/** @type {(resolved: Break) => Element | string | undefined} */
const trace = ({ surplus, resolution = "", seller, key, resolved_at, note }) =>
  resolved_at &&
  h(
    "div.quiet",
    {},
    h("div", {}, resolution === "matched" ? "The missing side turned up." : effect(surplus, resolution, seller)),
    h("div", {}, `Resolved ${key ? `by the key ${key}, ` : ""}${time(resolved_at)} UTC`),
    note && h("div", {}, `“${note}”`),
  );

/** @param {Break} each */
const action = (each) =>
  each.status === "open" && may("adjustments") ? button("Resolve", () => resolve(each)) : badge(each.status);

/** @param {Break[]} breaks */
export const breakTable = (breaks) =>
  table(
    breaks,
    [
      [
        "Break",
        (each) => [h("strong", {}, words(each.cause)), h("div.quiet", {}, `${each.id} · ${time(each.found_at)}`)],
      ],
      ["Operation", (each) => [words(each.type), h("div.quiet", {}, code(each.gateway_operation))]],
      [
        "Concerns",
        (each) => [
          each.checkout && h("div", {}, checkoutLink(each.checkout)),
          nameOf(each) && h("div", {}, partyLink(each, (each.ledger ?? each.gateway)?.currency)),
          trace(each),
        ],
        "wide",
      ],
      ["Gateway", (each) => amount(each.gateway), "number"],
      ["Ledger", (each) => amount(each.ledger), "number"],
      ["", action, "number"],
    ],
    empty("No breaks", "Nothing that has been read from the settlement feed waits for a decision."),
  );
