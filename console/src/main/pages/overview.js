/** @import { Series } from "../chart.js" */
/** @import { Latency, Overview, Refusal } from "../types.js" */
import { get, session } from "../api.js";
import { chart } from "../chart.js";
import { h } from "../dom.js";
import { capital, clock, count, duration, plural, rate, words } from "../format.js";
import { badge, figure, heading, notice, quiet, section, table, toneOf } from "../parts.js";
import { history, takePulse } from "../pulse.js";

const SLOW_OUTBOX_MS = 5000;
const SLOW_ARCHIVE_MS = 5000;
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

/** A retired one's account may be closed. @param {Overview["gateways"][number]} gateway */
const isInUse = ({ state }) => ["active", "draining"].includes(state);

/** @param {Overview["gateways"][number]} gateway */
const isAiling = (gateway) => isInUse(gateway) && ["degraded", "down"].includes(gateway.health);

/** @param {Overview["gateways"]} gateways */
function whyOrdersAreRefused(gateways) {
  const active = gateways.filter(({ state }) => state === "active");
  if (active.length === 0) {
    return "No gateway is active";
  }
  const idle = gateways.filter((each) => each.takes_plain_orders && each.state !== "active");
  return idle.length > 0 && !active.some((each) => each.takes_plain_orders)
    ? "No active gateway takes plain orders"
    : "";
}

/** @type {(now: Overview) => Element | false} */
export function archiveNotice({ archive }) {
  if (!archive || archive.lag_ms <= SLOW_ARCHIVE_MS) {
    return false;
  }
  const behind = `${duration(archive.lag_ms)} behind`;
  const title = archive.wait ? `Payments wait for the archive, which is ${behind}` : `The archive is ${behind}`;
  return notice(archive.wait ? "bad" : "warn", title, "Its store is slow or out of reach. Run tpay archive status.");
}

/** What needs attention, worst first. @param {Overview} now */
export function warnings(now) {
  const { books, cluster, gateways, paused } = now;
  const whyRefused = whyOrdersAreRefused(gateways);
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
    whyRefused && notice("bad", whyRefused, "A new order is refused unless it names an active gateway."),
    archiveNotice(now),
    silent.length > 0 &&
      notice("warn", `${plural(silent.length, "node")} didn't answer`, `These figures leave out ${names}.`, map()),
    (cluster.impaired_nodes > 0 || cluster.failing_checks.length > 0) &&
      notice(
        "warn",
        cluster.impaired_nodes > 0 ? `Impaired: ${plural(cluster.impaired_nodes, "node")}` : "A health check fails",
        cluster.failing_checks.length > 0 && `The checks that fail: ${cluster.failing_checks.join(", ")}.`,
        map(),
      ),
    ...gateways
      .filter(isAiling)
      .map(({ name, health, unknown_outcomes }) =>
        notice(
          toneOf(health),
          `${gateways.length > 1 ? `The gateway ${name}` : "The card gateway"} is ${health}`,
          gateways.length > 1 && unknown_outcomes === 0
            ? "Orders that have another gateway go there."
            : `${plural(unknown_outcomes, "call")} with an unknown outcome will be retried until the answer is definite.`,
          link("#/checkouts?show=stuck", "See stuck checkouts"),
        ),
      ),

    paused.length > 0 && notice("warn", `New ${paused.join(" and ")} are paused`, "Work that was accepted goes on."),
  ];
}

/** A count that may lack some shards. @type {(value: number, isWhole: boolean) => string} */
const atLeast = (value, isWhole) => (isWhole ? count(value) : value ? `${count(value)} or more` : "Unknown");

/** Only a shard's leader counts its work. @param {Overview} overview */
const isAllLed = ({ cluster }) => cluster.leaderless_shards === 0;

/** @param {Overview} overview */
const openIn = ({ checkouts }) => checkouts.open + (checkouts.waiting ?? 0);

/** @param {Overview} now */
function figures(now) {
  const { books, checkouts, cluster, gateway, gateways, outbox, unknown_outcomes: unknown } = now;
  const serving = cluster.nodes - cluster.silent_nodes.length - cluster.impaired_nodes;
  const isWhole = isAllLed(now);
  const { waiting = 0 } = checkouts;
  const inUse = gateways.filter(isInUse);
  const ailing = gateways.filter(isAiling);
  const whyRefused = whyOrdersAreRefused(gateways);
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
    gateways.length > 1
      ? figure(
          "Gateways",
          `${inUse.length - ailing.length} of ${inUse.length}`,
          ailing.map(({ name, health }) => `${name} is ${health}`).join(", ") || whyRefused || "All are well",
          whyRefused ? "bad" : ailing.length ? "warn" : "good",
        )
      : figure("Card gateway", words(gateway.health), gatewayNote(gateway), toneOf(gateway.health)),
    figure(
      "Open checkouts",
      atLeast(openIn(now), isWhole),
      [
        `Stuck: ${atLeast(stuck.checkouts.total, isWhole && stuck.checkouts.isWhole).toLowerCase()}`,
        waiting > 0 && " · ",
        waiting > 0 && h("a", { href: "#/checkouts?show=waiting" }, `Waiting: ${count(waiting)}`),
      ],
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
    now.archive &&
      figure(
        "Archive lag",
        isWhole || now.archive.lag_ms > SLOW_ARCHIVE_MS ? duration(now.archive.lag_ms) : "Unknown",
        now.archive.cut_age_ms === undefined
          ? isWhole
            ? "Of the oldest entry"
            : unled
          : `A restore loses ${duration(now.archive.cut_age_ms)}`,
        now.archive.lag_ms > SLOW_ARCHIVE_MS || !isWhole ? "warn" : "plain",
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
    { name: "Open checkouts", tone: "busy", value: (each) => (isAllLed(each) ? openIn(each) : undefined) },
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

/** @type {(title: string, times: (overview: Overview) => Latency | undefined) => Element} */
const timeChart = (title, times) =>
  chart(title, duration, [
    { name: "Median", tone: "busy", value: (each) => times(each)?.p50 },
    { name: "99th percentile", tone: "plain", value: (each) => times(each)?.p99 },
  ]);

/** @param {Overview} now */
const charts = ({ archive }) =>
  h(
    "div.charts",
    {},
    checkoutChart(),
    timeChart("Time to save a checkout", (each) =>
      each.checkouts.accepted_per_s > 0 ? each.requests.submit_ms : undefined,
    ),
    timeChart("Time to finish a checkout", (each) => each.checkouts.finish_ms),
    requestChart(),
    backlogChart(),
    chart("Trouble in the cluster", count, [
      { name: "Silent nodes", tone: "warn", value: (each) => each.cluster.silent_nodes.length },
      { name: "Unled shards", tone: "bad", value: (each) => each.cluster.leaderless_shards },
    ]),
    chart("Gateway calls a second", rate, [
      { name: "All", tone: "busy", value: (each) => each.gateway.calls_per_s },
      { name: "Failed", tone: "bad", value: (each) => each.gateway.failed_per_s },
    ]),
    timeChart("Gateway latency", (each) => each.gateway.latency_ms),
    chart("Lag", duration, [
      { name: "Outbox", tone: "busy", value: (each) => (isAllLed(each) ? each.outbox.lag_ms : undefined) },
      ...(archive ? [ARCHIVE_LAG] : []),
    ]),
  );

/** @type {Series} */
const ARCHIVE_LAG = { name: "Archive", tone: "plain", value: (each) => each.archive?.lag_ms };

/** @param {Overview["gateways"]} gateways */
const gatewayTable = (gateways) =>
  table(gateways, [
    ["Gateway", (each) => [h("strong", {}, each.name), h("div.quiet", {}, words(each.state))]],
    ["Health", (each) => isInUse(each) && badge(each.health), "wide"],
    ["Calls a second", (each) => rate(each.calls_per_s), "number"],
    ["Failed", (each) => rate(each.failed_per_s), "number"],
    ["Open calls", (each) => count(each.open_calls), "number"],
    ["99th percentile", (each) => (each.latency_ms ? duration(each.latency_ms.p99) : "–"), "number"],
  ]);

/** Each cause that the history has, the latest first. */
function pastRefusals() {
  /** @type {Map<string, Refusal & {at: string}>} */
  const byCause = new Map();
  for (const { at, requests } of history) {
    for (const each of requests.refusals) {
      byCause.set(each.cause, { ...each, at, per_s: Math.max(each.per_s, byCause.get(each.cause)?.per_s ?? 0) });
    }
  }
  return [...byCause.values()].toSorted((one, other) => other.at.localeCompare(one.at) || other.per_s - one.per_s);
}

export async function overviewPage() {
  countStuck();
  const now = await takePulse();
  const { refusals } = now.requests;
  const idle = session.sandbox && isAllLed(now) && now.checkouts.accepted_per_s + openIn(now) + refusals.length === 0;
  return [
    heading(
      "Overview",
      `The whole of cluster ${session.cluster}, now and over the last half hour.`,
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
    now.gateways.length > 1 && section("Gateways", null, gatewayTable(now.gateways)),
    charts(now),
    section(
      "Refusals",
      null,
      table(
        pastRefusals(),
        [
          ["Status", (each) => badge(String(each.status), "plain")],
          ["Cause", (each) => capital(each.cause), "wide"],
          ["Most in a second", (each) => rate(each.per_s), "number"],
          ["Last seen", (each) => (each.at === now.at ? "Now" : clock(each.at)), "number"],
        ],
        h("p", {}, quiet("No request was refused in this time.")),
      ),
    ),
  ];
}
