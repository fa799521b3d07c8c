/** @import { Paged, Place, Run, Schedule } from "../types.js" */
import { may } from "../actions.js";
import { startRun } from "../runs.js";
import { get, search, url } from "../api.js";
import { h } from "../dom.js";
import { count, duration, time } from "../format.js";
import { holdButton, holdNotices, readHolds } from "../holds.js";
import { badge, button, code, empty, heading, notice, pager, quiet, section, sum, table } from "../parts.js";
import { blocked, cameBack, paidWhom, readPaused, unreached, whyWaiting } from "./run.js";

/** A list leaves out the progress of an open run. @type {(run: Run) => Promise<Run>} */
const withProgress = async (run) => (run.paid ? run : get(url`/v1/payout-runs/${run.id}`));

/** @type {(runs: Run[], paused: boolean) => Element} */
const runTable = (runs, paused) =>
  table(
    runs,
    [
      [
        "Paid, before returns",
        (run) => [sum(run.paid?.amount ?? 0, run.currency), h("div.quiet", {}, paidWhom(run))],
        "number",
      ],
      ["Status", (run) => badge(run.status)],
      [
        "Run",
        (run) =>
          [
            h("a.id", { href: url`#/payouts/${run.id}` }, run.id),
            [
              run.group && `For the group ${run.group}`,
              cameBack(run),
              blocked(run),
              unreached(run),
              ...whyWaiting(run, paused),
            ]
              .filter(Boolean)
              .map((reason) => h("div.quiet", {}, reason)),
          ].flat(),
        "wide",
      ],
      ["Pending", (run) => count(run.pending?.count ?? 0), "number"],
      ["Declined", (run) => count(run.declined?.count ?? 0), "number"],
      ["Held", (run) => count(run.held?.count ?? 0), "number"],
      ["Started (UTC)", (run) => quiet(time(run.created_at)), "number"],
    ],
    empty(
      "No payout runs yet",
      "A run pays every seller who is owed more than a minimum. Single payouts are on each seller's page.",
    ),
  );

/** @param {Schedule[]} schedules */
const scheduleTable = (schedules) =>
  table(
    schedules,
    [
      ["Schedule", (each) => [code(each.id), each.group && quiet(` for the group ${each.group}`)]],
      ["Status", (each) => badge(each.status), "wide"],
      ["Minimum", (each) => sum(each.minimum, each.currency), "number"],
      [
        "Every",
        (each) => (each.every_s ? duration(each.every_s * 1000) : [code(each.cron ?? ""), quiet(` ${each.time_zone}`)]),
        "number",
      ],
      ["Next run (UTC)", (each) => each.next_at && quiet(time(each.next_at)), "number"],
    ],
    h("p", {}, quiet(["None. Add one with ", code("PUT /v1/payout-schedules/{id}"), "."])),
  );

/** @param {Place} place */
export async function payoutsPage({ query }) {
  /** @type {[Promise<Paged & {runs: Run[]}>, Promise<{schedules: Schedule[]}>]} */
  const reads = [
    get(`/v1/payout-runs${search({ limit: "20", after: query.get("after") })}`),
    get("/v1/payout-schedules"),
  ];
  const [page, { schedules }, holds, paused] = await Promise.all([...reads, readHolds(), readPaused()]);
  return [
    heading(
      "Payouts",
      "Runs that pay all sellers at once.",
      holdButton(),
      may("payouts") && button("Start a run", startRun, "primary"),
    ),
    h(
      "div",
      {},
      holdNotices(holds),
      paused &&
        notice("warn", "New payouts are paused", [
          "An operator ends that with ",
          code("tpay resume payouts"),
          ", or after a restore with ",
          code("tpay open-payouts"),
          ".",
        ]),
    ),
    section("Runs", null, runTable(await Promise.all(page.runs.map(withProgress)), paused), pager(page, query)),
    section("Schedules", null, scheduleTable(schedules)),
  ];
}
