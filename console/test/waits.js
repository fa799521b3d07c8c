// What waits for a shopper, a capture, the gateway or a node is shown as waiting, and nothing else is blamed.

import assert from "node:assert/strict";
import { test } from "node:test";
import {
  agree,
  api,
  base,
  closed,
  inAnotherTab,
  otherNode,
  page,
  pidOf,
  press,
  see,
  sell,
  until,
  visit,
} from "./browser.js";
import { figure } from "./health.js";

/** @typedef {{at: string, cluster: {silent_nodes: string[], leaderless_shards: number}}} Recorded */

/** @param {string} id */
async function hold(id) {
  await sell(id, { capture: "manual" }, 0);
  await until(`/v1/checkouts/${id}`, ({ status }) => status === "authorized");
}

export function waitTests() {
  test("wait: checkouts that wait for a shopper or a capture are counted and listed", async () => {
    await hold("on-hold");
    await sell("on-shopper", { payment_method: "tok_3ds", three_d_secure: { return_url: base } });
    await until("/v1/overview", ({ checkouts }) => checkouts?.waiting >= 2 && checkouts.accepted_per_s === 0);
    await visit("overview");
    await figure("Open checkouts")
      .getByText(/^[1-9]\d*$/)
      .waitFor();
    assert.equal(await page.getByText("Nothing is happening yet").count(), 0);
    await page.getByRole("link", { name: /^Waiting: / }).click();
    await page.getByRole("row", { name: /on-hold Waiting to be captured/ }).waitFor();
    await page.getByRole("row", { name: /on-shopper Waiting for the shopper/ }).waitFor();
    for (const id of ["on-hold", "on-shopper"]) {
      await api("POST", `/v1/checkouts/${id}/cancel?wait=60`);
    }
    await see("No checkout is waiting");
  });

  test("wait: a declined checkout waits for another card, and then shows both attempts", async () => {
    await sell("second-card", { payment_method: "tok_decline", retry_until: new Date(Date.now() + 3_600_000) });
    await visit("checkouts/second-card");
    await see("Waiting for another card");
    await api("PUT", "/v1/checkouts/second-card/attempts/2?wait=60", { payment_method: "tok_second" });
    await page.getByRole("row", { name: /^1 Declined tok_decline/ }).waitFor();
    await page.getByRole("row", { name: /^2 Authorized tok_second/ }).waitFor();
    await see("posted to the ledger");
  });

  test("wait: a cancel during the gateway's outage is shown as saved, and then as done", async () => {
    const openers = { "cut-whole": "Cancel", "cut-leg": "Cancel leg" };
    await Promise.all(Object.keys(openers).map(hold));
    await api("PUT", "/v1/sandbox", { weather: "outage" });
    for (const [id, opener] of Object.entries(openers)) {
      await visit(`checkouts/${id}`);
      await page.locator(".heading").getByText(id).waitFor();
      await press(opener);
      await agree();
      await Promise.all([closed(), see("The cancel is saved, and waits for the gateway")]);
      await see("This checkout is being undone");
    }
    await api("PUT", "/v1/sandbox", { weather: "healthy" });
    await page.getByRole("heading", { name: /Compensated/ }).waitFor();
    await until("/v1/checkouts/cut-whole", ({ status }) => status === "compensated");
    assert.equal(await page.locator(".toast.failed").count(), 0);
  });

  test("wait: a node that was frozen shows itself as the silent one", async () => {
    const frozenAt = new Date().toISOString();
    /** @param {{overviews?: Recorded[]}} history */
    const withoutIt = ({ overviews = [] }) =>
      overviews.filter(({ at, cluster }) => at > frozenAt && cluster.silent_nodes.includes("n2"));
    const pid = pidOf("n2");
    process.kill(pid, "SIGSTOP");
    const meanwhile = await until("/v1/overview/history", (history) => withoutIt(history).length >= 2)
      .then(withoutIt)
      .finally(() => process.kill(pid, "SIGCONT"));

    await inAnotherTab(otherNode(), "overview", async (tab) => {
      const trouble = tab.locator(".chart", { hasText: "Trouble in the cluster" }).locator("rect.hover title");
      for (const { at } of meanwhile) {
        await trouble
          .filter({ hasText: at.slice(11, 18) })
          .filter({ hasText: "Silent nodes: 1" })
          .first()
          .waitFor({ state: "attached" });
      }
      /** @type {{overviews: Recorded[]}} */
      const own = await tab.evaluate(async () => {
        const headers = { authorization: `Bearer ${sessionStorage.getItem("tpay-key")}` };
        return (await fetch("/v1/overview/history", { headers })).json();
      });
      const blamed = own.overviews.filter(({ at }) => at > frozenAt).flatMap(({ cluster }) => cluster.silent_nodes);
      assert.deepEqual([...new Set(blamed)], ["n2"]);
    });
    await until("/v1/overview", ({ cluster }) => cluster?.silent_nodes.length + cluster?.replicas_behind === 0);
  });
}
