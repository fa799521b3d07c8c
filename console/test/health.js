// Nothing is green, and no count is zero, unless that is known.

import assert from "node:assert/strict";
import { test } from "node:test";
import { api, open, page, see, sell, visit } from "./browser.js";

/** @param {string} label */
export const figure = (label) => page.locator(".figure").filter({ has: page.getByText(label, { exact: true }) });

/** Changes the node's answers on their way to the page. @type {(path: string, change: (answer: any) => void) => Promise<unknown>} */
export const alter = (path, change) =>
  page.route(`**${path}`, async (route) => {
    const json = await api("GET", path);
    change(json);
    await route.fulfill({ json });
  });

const booksTone = () => figure("Books").evaluate((shown) => getComputedStyle(shown).getPropertyValue("--tone"));

/** They need a cluster with no break. */
export function healthTests() {
  test("reconciliation doesn't say that the totals match while a gateway is overdrawn or unread", async () => {
    await open("Reconciliation");
    await figure("Totals").getByText("Match").waitFor();
    const gift = { debit: "platform:adjustments", credit: "seller:kiwi:payable", currency: "NZD", amount: 4000 };
    await api("PUT", "/v1/sellers/kiwi/adjustments/gift", { ...gift, reason: "a gift" });
    await api("PUT", "/v1/sellers/kiwi/payouts/gift?wait=60", { currency: "NZD", amount: 4000 });
    await see("The gateway gateway-1 is overdrawn by NZ$40.00");
    await figure("Totals").getByText("Not reconciled").waitFor();
    await sell("kiwi", { currency: "NZD", legs: [{ seller: "kiwi", amount: 4000 }] });
    await figure("Totals").getByText("Match").waitFor();

    await alter("/v1/reconciliation", (status) => (status.objections = [{ cause: "feed_unreadable" }]));
    await figure("Totals").getByText("Unknown").waitFor();
    await page.unrouteAll({ behavior: "wait" });

    await alter("/v1/reconciliation", (status) => (status.covers_late_failures = false));
    await see("Late failures aren't covered");
    await page.unrouteAll({ behavior: "wait" });
  });

  test("an impaired node isn't shown as serving, on any page", async () => {
    const failure = { check: "gateway", detail: "the gateway refuses TPAY_GATEWAY_KEY" };
    await alter("/v1/cluster", ({ nodes }) => Object.assign(nodes[2], { impaired: true, failing_checks: [failure] }));
    await alter("/v1/overview", ({ cluster }) =>
      Object.assign(cluster, { impaired_nodes: 1, failing_checks: ["gateway"] }),
    );
    await open("Overview");
    await figure("Nodes").getByText("2 of 3").waitFor();
    await see("The checks that fail: gateway");
    await open("Cluster");
    await page.getByRole("link", { name: "n3: impaired" }).waitFor();
    await see("refuses TPAY_GATEWAY_KEY");
    await open("Sandbox");
    await page.locator("[data-node=n3]").getByText("Impaired").waitFor();
    await page.unrouteAll({ behavior: "wait" });
  });

  test("a page whose node dies or hangs loses its green", async () => {
    await open("Overview");
    await see("Debits equal credits");
    const green = await booksTone();
    for (const hangs of [false, true]) {
      /** @type {import("playwright-core").Route[]} */
      const held = [];
      await page.route("**/v1/overview", (route) => (hangs ? held.push(route) : route.abort()));
      await see(hangs ? "is slow to answer" : "didn't answer");
      assert.notEqual(await booksTone(), green);
      await Promise.all(held.map((route) => route.abort()));
      await page.unrouteAll();
      await page.getByText("This page is out of date").waitFor({ state: "detached" });
      assert.equal(await booksTone(), green);
    }
  });
}

/** For a cluster that has lost its majority. */
export async function assertCountsAreUnknown() {
  await visit("overview");
  await figure("Open checkouts").getByText("Unknown", { exact: true }).waitFor();
  await see("Stuck: unknown");
  await figure("Unknown outcomes").getByText("A shard has no leader").waitFor();
  await visit("checkouts?show=stuck");
  await see("The shards that answered have none");
  assert.equal(await page.getByText("No checkout is stuck").count(), 0);
}
