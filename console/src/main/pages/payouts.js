/** @import { Hold, Paged, Place, Run, Schedule } from "../types.js" */
import { may, startRun } from "../actions.js";
import { get, search, url } from "../api.js";
import { h } from "../dom.js";
import { count, duration, money, time } from "../format.js";
import { badge, button, code, empty, heading, notice, pager, quiet, section, sum, table } from "../parts.js";

/** @type {(holds: Hold[], title: string) => Element[]} */
export const holdNotices = (holds, title) =>
  holds
    .filter((hold) => hold.status === "active")
    .map((hold) => notice("warn", title, `${hold.reason} (hold ${hold.id}, by the key ${hold.key})`));

/** A list leaves out the progress of an open run. @type {(run: Run) => Promise<Run>} */
const withProgress = async (run) => (run.paid ? run : get(url`/v1/payout-runs/${run.id}`));

/** @param {Run[]} runs */
const runTable = (runs) =>
  table(
    runs,
    [
      ["Paid", (run) => sum(run.paid?.amount ?? 0, run.currency), "number"],
      ["Status", (run) => badge(run.status)],
      ["Run", (run) => code(run.id), "wide"],
      ["Examined", (run) => h("progress", { max: run.accounts || 1, value: run.accounts ? run.examined : 1 })],
      ["Sellers paid", (run) => count(run.paid?.count ?? 0), "number"],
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
      ["Schedule", (each) => code(each.id)],
      ["Status", (each) => badge(each.status), "wide"],
      ["Minimum", (each) => `${money(each.minimum, each.currency)} ${each.currency}`, "number"],
      ["Every", (each) => duration(each.every_s * 1000), "number"],
      ["Next run (UTC)", (each) => each.next_at && quiet(time(each.next_at)), "number"],
    ],
    h("p", {}, quiet(["None. Add one with ", code("PUT /v1/payout-schedules/{id}"), "."])),
  );

/** @param {Place} place */
export async function payoutsPage({ query }) {
  /** @type {[Promise<Paged & {runs: Run[]}>, Promise<{schedules: Schedule[]}>, Promise<{holds: Hold[]}>]} */
  const reads = [
    get(`/v1/payout-runs${search({ limit: "20", after: query.get("after") })}`),
    get("/v1/payout-schedules"),
    get("/v1/payout-holds"),
  ];
  const [page, { schedules }, { holds }] = await Promise.all(reads);
  return [
    heading(
      "Payouts",
      "Runs that pay all sellers at once.",
      may("finance") && button("Start a run", startRun, "primary"),
    ),
    h("div", {}, holdNotices(holds, "All payouts are held")),
    section("Runs", null, runTable(await Promise.all(page.runs.map(withProgress))), pager(page, query)),
    section("Schedules", null, scheduleTable(schedules)),
  ];
}
