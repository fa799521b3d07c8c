/** @import { Overview } from "../types.js" */
import { get, session } from "../api.js";
import { chart } from "../chart.js";
import { h } from "../dom.js";
import { capital, clock, count, duration, plural, rate, words } from "../format.js";
import { badge, figure, heading, notice, quiet, section, table, toneOf } from "../parts.js";
import { takePulse } from "../pulse.js";

const SLOW_OUTBOX_MS = 5000;
const NAMES_SHOWN = 5;

/** Counting the stuck goes through every open call, so it is done less often than the rest, and never waited for. */
const STUCK_EVERY_MS = 4000;

const UNCOUNTED = { total: 0, isWhole: false };
const stuck = { checkouts: UNCOUNTED, transfers: UNCOUNTED, askedAtMs: -Infinity };

function countStuck() {
  if (performance.now() - stuck.askedAtMs > STUCK_EVERY_MS) {
    stuck.askedAtMs = performance.now();
    for (const kind of /** @type {const} */ (["checkouts", "transfers"])) {
      get(`/v1/stuck-${kind}?limit=1`).then(
        (list) => {
          const { total, silent_shards } = /** @type {{total: number, silent_shards: number}} */ (list);
          stuck[kind] = { total, isWhole: silent_shards === 0 };
        },
        () => (stuck[kind] = UNCOUNTED),
      );
    }
  }
}

function stuckNotice() {
  const [checkouts, transfers] = [stuck.checkouts.total, stuck.transfers.total];
  const counts = [
    checkouts > 0 && plural(checkouts, "checkout"),
    transfers > 0 && (transfers === 1 ? "1 refund or payout" : `${count(transfers)} refunds or payouts`),
  ];
  return (
    checkouts + transfers > 0 &&
    notice(
      "warn",
      `${counts.filter(Boolean).join(" and ")} ${checkouts + transfers === 1 ? "is" : "are"} stuck`,
      "Each has waited for more than 10 s, and goes on by itself once it is answered.",
      link("#/checkouts?show=stuck", "See why"),
    )
  );
}

/** @param {Overview["gateway"]} gateway */
function gatewayNote({ health, calls_per_s, failed_per_s, open_calls }) {
  if (calls_per_s === 0) {
    return open_calls ? `${plural(open_calls, "call")} unanswered` : "No calls lately";
  }
  const failing = (100 * failed_per_s) / calls_per_s;
  return health === "healthy" && failing > 2 ? "A stray call failed" : `${rate(failing)}% of calls fail`;
}

/** @type {(href: string, label: string) => Element} */
const link = (href, label) => h("a.button", { href }, label);

/** What needs attention, worst first. @param {Overview} now */
export function warnings({ books, cluster, gateway, paused, unknown_outcomes }) {
  const silent = cluster.silent_nodes;
  const names = silent.slice(0, NAMES_SHOWN).join(", ") + (silent.length > NAMES_SHOWN ? " and others" : "");
  const map = () => link("#/cluster", "See the cluster");
  return [
    books === "unbalanced" &&
      notice(
        "bad",
        "The books don't balance",
        "Pause payouts and run tpay verify.",
        link("#/ledger", "See the ledger"),
      ),
    cluster.leaderless_shards > 0 &&
      notice(
        "bad",
        `No leader for ${plural(cluster.leaderless_shards, "shard")}`,
        "Their requests are refused, and can be sent again.",
        map(),
      ),
    silent.length > 0 &&
      notice("warn", `${plural(silent.length, "node")} didn't answer`, `These figures leave out ${names}.`, map()),
    (cluster.impaired_nodes > 0 || cluster.failing_checks.length > 0) &&
      notice(
        "warn",
        cluster.impaired_nodes > 0 ? `Impaired: ${plural(cluster.impaired_nodes, "node")}` : "A health check fails",
        cluster.failing_checks.length > 0 && `The checks that fail: ${cluster.failing_checks.join(", ")}.`,
        map(),
      ),
    (gateway.health === "degraded" || gateway.health === "down") &&
      notice(
        toneOf(gateway.health),
        `The card gateway is ${gateway.health}`,
        `${plural(unknown_outcomes.count, "call")} with an unknown outcome will be retried until the answer is definite.`,
        link("#/checkouts?show=stuck", "See stuck checkouts"),
      ),
    paused.length > 0 && notice("warn", `New ${paused.join(" and ")} are paused`, "Work that was accepted goes on."),
  ];
}

/** A count that may lack some shards. @type {(value: number, isWhole: boolean) => string} */
const atLeast = (value, isWhole) => (isWhole ? count(value) : value ? `${count(value)} or more` : "Unknown");

/** Only a shard's leader counts its work. @param {Overview} overview */
const isAllLed = ({ cluster }) => cluster.leaderless_shards === 0;

/** @param {Overview} now */
function figures(now) {
  const { books, checkouts, cluster, gateway, outbox, unknown_outcomes: unknown } = now;
  const serving = cluster.nodes - cluster.silent_nodes.length - cluster.impaired_nodes;
  const isWhole = isAllLed(now);
  const unled = "A shard has no leader";
  const bookNotes = {
    balanced: "Debits equal credits",
    unbalanced: "Debits and credits differ",
    unknown: "A ledger shard is silent",
  };
  return h(
    "div.figures",
    {},
    figure("Books", words(books), bookNotes[books], toneOf(books)),
    figure("Card gateway", words(gateway.health), gatewayNote(gateway), toneOf(gateway.health)),
    figure(
      "Open checkouts",
      atLeast(checkouts.open, isWhole),
      `Stuck: ${atLeast(stuck.checkouts.total, isWhole && stuck.checkouts.isWhole).toLowerCase()}`,
      stuck.checkouts.total || !isWhole ? "warn" : "plain",
    ),
    figure(
      "Unknown outcomes",
      atLeast(unknown.count, isWhole),
      unknown.count ? `Oldest for ${duration(unknown.oldest_ms)}` : isWhole ? "None to resolve" : unled,
      unknown.count || !isWhole ? "warn" : "plain",
    ),
    figure(
      "Outbox lag",
      isWhole || outbox.entries ? duration(outbox.lag_ms) : "Unknown",
      isWhole || outbox.entries ? `${atLeast(outbox.entries, isWhole)} to post` : unled,
      outbox.lag_ms > SLOW_OUTBOX_MS || !isWhole ? "warn" : "plain",
    ),
    figure(
      "Nodes",
      `${count(serving)} of ${count(cluster.nodes)}`,
      cluster.replicas_behind
        ? `${plural(cluster.replicas_behind, "replica")} behind`
        : plural(cluster.shards, "shard"),
      serving < cluster.nodes || cluster.failing_checks.length > 0 ? "warn" : "plain",
    ),
  );
}

/** @param {Overview} overview */
const compensated = ({ checkouts }) =>
  Object.entries(checkouts.finished_per_s).reduce(
    (sum, [outcome, perS]) => sum + (outcome === "completed" ? 0 : perS),
    0,
  );

export const checkoutChart = () =>
  chart("Checkouts a second", rate, [
    { name: "Accepted", tone: "busy", value: (each) => each.checkouts.accepted_per_s },
    { name: "Completed", tone: "good", value: (each) => each.checkouts.finished_per_s.completed ?? 0 },
    { name: "Compensated", tone: "plain", value: compensated },
  ]);

export const backlogChart = () =>
  chart("Work under way", count, [
    { name: "Open checkouts", tone: "busy", value: (each) => (isAllLed(each) ? each.checkouts.open : undefined) },
    {
      name: "Unknown outcomes",
      tone: "warn",
      value: (each) => (isAllLed(each) ? each.unknown_outcomes.count : undefined),
    },
  ]);

export const requestChart = () =>
  chart("Requests a second", rate, [
    { name: "All", tone: "busy", value: (each) => each.requests.per_s },
    { name: "Refused", tone: "bad", value: (each) => each.requests.refused_per_s },
  ]);

const charts = () =>
  h(
    "div.charts",
    {},
    checkoutChart(),
    chart("Time to save a checkout", duration, [
      { name: "Median", tone: "busy", value: (each) => each.requests.submit_ms?.p50 },
      { name: "99th percentile", tone: "plain", value: (each) => each.requests.submit_ms?.p99 },
    ]),
    requestChart(),
    chart("Gateway calls a second", rate, [
      { name: "All", tone: "busy", value: (each) => each.gateway.calls_per_s },
      { name: "Failed", tone: "bad", value: (each) => each.gateway.failed_per_s },
    ]),
    chart("Gateway latency", duration, [
      { name: "Median", tone: "busy", value: (each) => each.gateway.latency_ms?.p50 },
      { name: "99th percentile", tone: "plain", value: (each) => each.gateway.latency_ms?.p99 },
    ]),
    backlogChart(),
  );

export async function overviewPage() {
  countStuck();
  const now = await takePulse();
  const { refusals } = now.requests;
  const idle =
    session.sandbox && isAllLed(now) && now.checkouts.accepted_per_s + now.checkouts.open + refusals.length === 0;
  return [
    heading(
      "Overview",
      `The whole of cluster ${session.cluster}, over the last few seconds.`,
      h("span.live", {}, `${clock(now.at)} UTC`),
    ),
    h(
      "div",
      {},
      warnings(now),
      stuckNotice(),
      idle &&
        notice(
          "busy",
          "Nothing is happening yet",
          "Send some traffic, then break things.",
          link("#/sandbox", "Open the sandbox"),
        ),
    ),
    figures(now),
    charts(),
    section(
      "Refusals",
      null,
      table(
        refusals.toSorted((one, other) => other.per_s - one.per_s),
        [
          ["Status", (each) => badge(String(each.status), "plain")],
          ["Cause", (each) => capital(each.cause), "wide"],
          ["A second", (each) => rate(each.per_s), "number"],
        ],
        h("p", {}, quiet("No request was refused in the last few seconds.")),
      ),
    ),
  ];
}
