// The card gateways. Only an admin key sees this page.

import { call, get, url } from "../api.js";
import { ask, input } from "../dialog.js";
import { h } from "../dom.js";
import { badge, button, code, heading, name, table } from "../parts.js";
import { takePulse } from "../pulse.js";

/**
 * @typedef {"active" | "draining" | "retired" | "closed"} State
 * @typedef {{name: string, state: State, url: string, takes_plain_orders: boolean, needs_webhook_secret: boolean, healthy: boolean, problem?: string}} Gateway
 */

/** @type {Record<State, {verb: string, lead: string, next: State[]}>} */
const STATES = {
  active: { verb: "Activate", lead: "It gets new orders again.", next: ["draining"] },
  draining: {
    verb: "Drain",
    lead: "It gets no new orders, and one that has no other active gateway is refused. Its captures, refunds and payouts go on.",
    next: ["active", "retired"],
  },
  retired: {
    verb: "Retire",
    lead: "It gets no refunds or payouts either. This is refused while it has open work.",
    next: ["draining", "closed"],
  },
  closed: {
    verb: "Close",
    lead: "Its account is gone, so a restore won't wait to search it. This is refused while it answers.",
    next: ["retired"],
  },
};

/** @type {(label: string, field: string, required: boolean) => Element} */
const secret = (label, field, required) =>
  h("label.field", {}, label, h("input", { name: field, type: "password", required, autocomplete: "off" }));

/** @type {() => Promise<Gateway[]>} */
const readAll = async () => /** @type {{gateways: Gateway[]}} */ (await get("/v1/gateways")).gateways;

/** @param {Gateway} [known] */
function edit(known) {
  const question = {
    title: known ? `Change ${known.name}` : "Add a gateway",
    lead: known
      ? "It must stay the same account. A secret that you leave empty is kept."
      : "Orders can name it at once. Its secrets are never shown again.",
    verb: known ? "Change" : "Add",
    fields: [
      !known && input("Name", "name"),
      input("Address", "url", known?.url),
      secret("Key", "key", !known),
      secret("Webhook secret", "webhook_secret", !known),
    ],
  };
  let added = "";
  ask(question, async (field) => {
    if (!known && field("name") !== added && (await readAll()).some((each) => each.name === field("name"))) {
      throw new Error(`there is a gateway ${field("name")} already; change that one, or choose another name`);
    }
    added = known ? "" : field("name");
    const given = ["url", "key", "webhook_secret"].filter((each) => field(each));
    const body = Object.fromEntries(given.map((each) => [each, field(each)]));
    /** @type {Gateway} */
    const saved = await call("PUT", url`/v1/gateways/${known?.name ?? field("name")}`, { ...body, rename: false });
    return `Saved ${saved.name}.`;
  });
}

/** @type {(gateway: Gateway, state: State) => void} */
function move(gateway, state) {
  const { verb, lead } = STATES[state];
  ask({ title: `${verb} ${gateway.name}`, lead, verb }, async () => {
    await call("PUT", url`/v1/gateways/${gateway.name}`, { state });
    return `${gateway.name} is ${state}.`;
  });
}

/** @param {Gateway} gateway @param {string} seen */
const health = (gateway, seen) => [
  !["retired", "closed"].includes(gateway.state) && (gateway.healthy ? badge(seen) : badge("unhealthy", "bad")),
  gateway.problem && h("div.quiet", {}, gateway.problem),
  gateway.needs_webhook_secret && h("div.quiet", {}, "Its callbacks are refused until it is given a webhook secret."),
];

/** @param {Gateway} gateway */
const actions = (gateway) => [
  button("Change", () => edit(gateway)),
  ...STATES[gateway.state].next.flatMap((state) => [" ", button(STATES[state].verb, () => move(gateway, state))]),
];

export async function gatewaysPage() {
  const gateways = await readAll();
  // An only gateway is never probed, so just its latest calls say how it is.
  const seen = gateways.length === 1 ? (await takePulse()).gateway.health.replace("idle", "unknown") : "healthy";
  return [
    heading(
      "Gateways",
      "An order goes to the first of its gateways that is active and healthy. Health is as this node sees it.",
      button("Add a gateway", () => edit()),
    ),
    table(gateways, [
      ["Gateway", (each) => [name(each.name), h("div.quiet", {}, code(each.url))]],
      ["State", (each) => badge(each.state)],
      ["Orders", (each) => (each.takes_plain_orders ? "Plain, and those that name it" : "Those that name it")],
      ["Health", (each) => health(each, seen), "wide"],
      ["Actions", actions, "number"],
    ]),
  ];
}
