// The controls that only the cluster of `tpay up` has.

/** @import { Field } from "../dialog.js" */
/** @import { Cluster, Sandbox } from "../types.js" */
import { may } from "../actions.js";
import { newId } from "../once.js";
import { minorUnits } from "../amounts.js";
import { call, get, session, url } from "../api.js";
import { ask, askOnceRead, choice, input } from "../dialog.js";
import { h } from "../dom.js";
import { money, plural, words } from "../format.js";
import { badge, button, heading, notice, quiet } from "../parts.js";
import { takePulse } from "../pulse.js";
import { perform } from "../toasts.js";
import { nodeSpot } from "./cluster.js";
import { backlogChart, checkoutChart, requestChart, warnings } from "./overview.js";

const RATES = [0, 10, 50, 200];

/** With two of three nodes dead the directory can't answer, and this page is needed to bring them back. */
const CLUSTER_WAIT_MS = 800;

/** @type {Record<string, string>} */
const WEATHERS = {
  healthy: "Answers in about 20 ms.",
  slow: "Answers in about 2 s, and at times in 12 s.",
  flaky: "Drops, holds up or fails 30% of calls.",
  outage: "Answers nothing at all.",
};

/** @type {[string, string][]} */
const CARDS = [
  ["tok_visa", "A good card"],
  ["tok_decline", "The authorization is declined"],
  ["tok_decline_second_capture", "The second capture is declined"],
  ["tok_timeout", "The first answer is lost"],
  ["tok_error", "The gateway charges, but answers 500"],
  ["tok_slow_capture", "Captures stay pending for 30 s"],
  ["tok_3ds", "The shopper must pass 3-D Secure"],
];

/** An order at Stripe has no second capture, and its one is never pending. @type {[string, string][]} */
const ONE_CAPTURE_CARDS = [
  ...CARDS.filter(([token]) => !token.endsWith("_capture")),
  ["tok_decline_capture", "The capture is declined"],
];

const SURPRISES = {
  chargeback: "Charge a capture back",
  payout_return: "Return a payout",
  breaks: "Plant feed errors",
};

/** @param {Field} field */
const legsIn = (field) =>
  ["alder-books", "copperleaf"].map((seller) => {
    const amount = minorUnits(field(seller), "USD");
    return { seller, amount, fee: Math.floor(amount / 10), tax: Math.floor((amount * 7) / 100) };
  });

function makeCheckout() {
  /** @type {Promise<{gateways: {one_capture: boolean}[]}>} */
  const read = get("/v1/gateways");
  askOnceRead("Make a checkout", read, ({ gateways }) =>
    askForCheckout(gateways[0]?.one_capture ? ONE_CAPTURE_CARDS : CARDS),
  );
}

/** @param {[string, string][]} cards */
function askForCheckout(cards) {
  const id = newId("order");
  ask(
    {
      title: "Make a checkout",
      lead: "One shopper pays two sellers, with a fee of 10% and tax of 7%.",
      effect: (field) => {
        const sum = money(
          legsIn(field).reduce((total, leg) => total + leg.amount, 0),
          "USD",
        );
        return { sum, text: "is charged to a simulated card.", verb: `Pay ${sum}` };
      },
      fields: [
        choice("Card", "card", cards, "tok_visa"),
        input("USD for alder-books", "alder-books", "25.99"),
        input("USD for copperleaf", "copperleaf", "10.00"),
      ],
    },
    async (field, isOpen) => {
      await call("PUT", url`/v1/checkouts/${id}?wait=1`, {
        shopper: "you",
        currency: "USD",
        payment_method: field("card"),
        three_d_secure:
          field("card") === "tok_3ds"
            ? { return_url: location.origin + location.pathname + url`#/checkouts/${id}` }
            : undefined,
        legs: legsIn(field),
      });
      if (isOpen()) {
        location.hash = url`#/checkouts/${id}`;
      }
      return "The checkout is saved.";
    },
  );
}

/** @type {(body: object, done: string) => () => Promise<void>} */
const change = (body, done) => () =>
  perform("Change the sandbox", () => call("PUT", "/v1/sandbox", body).then(() => done));

/** @type {(label: string, chosen: boolean, onclick: () => unknown) => Element} */
const option = (label, chosen, onclick) =>
  h("button", { type: "button", onclick, "aria-pressed": String(chosen) }, label);

/** @type {(title: string, lead: string, ...controls: Element[]) => Element} */
const panel = (title, lead, ...controls) =>
  h("fieldset.panel", { disabled: !may("admin") }, h("h2", {}, title), h("p.quiet", {}, lead), ...controls);

/** @type {(name: string, sandbox: Sandbox, cluster: Cluster | undefined) => Element} */
function nodeRow(name, { stopped_nodes }, cluster) {
  const stopped = stopped_nodes.includes(name);
  const member = cluster?.nodes.find((node) => node.name === name);
  const hosted = cluster?.shards.filter((shard) => shard.replicas.includes(name)) ?? [];
  const spot = member && nodeSpot(member, hosted);
  const led = cluster?.shards.filter((shard) => shard.leader === name).length;
  const control = stopped
    ? button("Restart", change({ restart: name }, `${name} is starting.`), "primary")
    : button("Kill", change({ kill: name }, `${name} was killed with no warning.`), "danger");
  return h(
    "div.node",
    { "data-node": name },
    h("strong", {}, name),
    stopped ? badge("down") : spot ? badge(spot.state, spot.tone) : badge("running"),
    quiet(!stopped && led !== undefined && `Leads ${plural(led, "shard")}`),
    name === session.node ? quiet("This page") : control,
  );
}

/** @type {() => Promise<Cluster | undefined>} */
const readCluster = () =>
  Promise.race([get("/v1/cluster"), new Promise((resolve) => setTimeout(resolve, CLUSTER_WAIT_MS))]).catch(
    () => undefined,
  );

export async function sandboxPage() {
  /** @type {Promise<Sandbox>} */
  const reading = get("/v1/sandbox");
  const [sandbox, cluster, now] = await Promise.all([reading, readCluster(), takePulse()]);
  const rates = RATES.map((perS) =>
    option(
      perS ? `${perS} a second` : "Off",
      perS === sandbox.traffic_per_s,
      change({ traffic_per_s: perS }, perS ? "Traffic is flowing." : "Traffic has stopped."),
    ),
  );
  const weathers = Object.keys(WEATHERS).map((weather) =>
    option(words(weather), weather === sandbox.weather, change({ weather }, `The gateway is now set to ${weather}.`)),
  );
  const surprises = Object.entries(SURPRISES).map(([kind, label]) =>
    button(label, () =>
      perform(label, () =>
        call("POST", "/v1/sandbox/surprises", { kind }).then(() => "Done. Reconciliation will find it in the feed."),
      ),
    ),
  );
  return [
    heading(
      "Sandbox",
      "Send traffic, break things, and watch the cluster recover.",
      may("admin") && button("Make a checkout", makeCheckout, "primary"),
    ),
    h("div", {}, !may("admin") && notice("busy", "These controls need an admin key")),
    h(
      "div.panels",
      {},
      panel(
        "Traffic",
        "Checkouts from twelve sellers, with some declines, refunds and payouts.",
        h("div.segments", {}, rates),
      ),
      panel("Card gateway", WEATHERS[sandbox.weather] ?? "", h("div.segments", {}, weathers)),
      panel(
        "Nodes",
        "One may die and nothing is lost. With two dead, requests are refused.",
        ...sandbox.nodes.map((name) => nodeRow(name, sandbox, cluster)),
      ),
      panel(
        "Surprises",
        "What a real gateway springs on you days later. Start some traffic first.",
        h("div.actions", {}, surprises),
      ),
    ),
    h("div.charts", {}, checkoutChart(), requestChart(), backlogChart()),
    h("div", {}, warnings(now)),
  ];
}
