// What the person on call and an auditor look for.

import assert from "node:assert/strict";
import { test } from "node:test";
import {
  MARKUP,
  agree,
  api,
  inAnotherTab,
  open,
  otherNode,
  page,
  press,
  see,
  sell,
  simulate,
  until,
  visit,
} from "./browser.js";
import { figure } from "./health.js";

/** @param {RegExp} name */
const row = (name) => page.getByRole("row", { name });

export function onCallTests() {
  test("a checkout names its gateway, and a run lists whom it paid", async () => {
    await sell("nordic", { currency: "NOK" });
    await visit("checkouts/nordic");
    await see("gateway-1");
    await api("PUT", "/v1/payout-runs/kroner", { currency: "NOK" });
    await visit("payouts/kroner");
    await row(/10\.00.*Paid nordic gateway-1/).waitFor();
  });

  test("a run and the list of runs show the returns beyond its first page of payouts", async () => {
    const legs = Array.from({ length: 30 }, (_, number) => ({ seller: `paged-${number}`, amount: 1000 }));
    await sell("paged", { currency: "HKD", legs });
    await api("PUT", "/v1/payout-runs/paged", { currency: "HKD" });
    await until("/v1/payout-runs/paged", ({ status }) => status === "completed");
    const { payouts } = await api("GET", "/v1/payout-runs/paged/payouts?limit=100");
    for (const { seller } of payouts.slice(-2)) {
      const { entries } = await api("GET", `/v1/sellers/${seller}/statement?currency=HKD`);
      await simulate("payout-returns", { operation: entries.at(-1).gateway_operation, amount: 350 });
    }
    await visit("payouts/paged");
    await figure("Came back").getByText("HK$7.00").waitFor();
    await figure("Came back").getByText("2 payouts").waitFor();
    await visit("payouts");
    await row(/paged HK\$7\.00 of 2 payouts came back/).waitFor();
  });

  test("filter the chargebacks, and take one over", async () => {
    for (const id of ["sought", "unsought"]) {
      await sell(id);
      const { operations } = await api("GET", `/v1/checkouts/${id}/timeline`);
      await simulate("chargebacks", { operation: operations[1].gateway_operation });
      await until(`/v1/late-facts?order=newest&limit=1&seller=${id}`, ({ late_facts }) => late_facts?.length === 1);
    }
    const behindANewerOne = await api("GET", "/v1/late-facts?order=newest&limit=1&seller=sought");
    assert.equal(behindANewerOne.late_facts[0].checkout, "sought");
    await open("Chargebacks");
    await row(/unsought/).waitFor();
    await page.getByLabel("What").selectOption("chargeback");
    await page.getByLabel("Seller", { exact: true }).fill("sought");
    await press("Filter");
    await row(/unsought/).waitFor({ state: "detached" });
    await press("Take over");
    await page.getByRole("dialog").locator("[name=platform_share]").fill("4");
    await agree();
    await until("/v1/accounts/seller:sought:payable?currency=USD", ({ balance }) => balance === 400);
  });

  test("the audit page finds what one actor did, whose name stays text", async () => {
    await sell("audited");
    const headers = { "tpay-actor": MARKUP };
    await api("PUT", "/v1/checkouts/audited/refunds/noted?wait=60", { seller: "audited", amount: 130 }, headers);
    await visit("audit?from=2000-01-01");
    await page.getByLabel("Actor").fill(MARKUP);
    await press("Filter");
    await row(/admin <img.* Refund requested noted audited audited \$1\.30/).waitFor();
    await page.getByRole("row").nth(2).waitFor({ state: "detached" });
    await see(MARKUP);
  });

  test("a page whose node dies leads to another, which shows the time before", async () => {
    await until("/v1/overview/history", ({ overviews, consoles }) => overviews?.length > 2 && consoles.length === 3);
    const { overviews } = await api("GET", "/v1/overview/history");
    await inAnotherTab(otherNode(), "overview", async (tab) => {
      await tab.getByText("Time to finish a checkout").waitFor();
      await api("PUT", "/v1/sandbox", { kill: "n2" });
      await tab
        .getByRole("button", { name: /Go on at n[13]/ })
        .first()
        .click();
      await tab.getByText("These figures leave out n2").waitFor();
      const hasText = overviews.at(-2).at.slice(11, 18);
      await tab.locator("rect.hover title", { hasText }).first().waitFor({ state: "attached" });
    });
    await api("PUT", "/v1/sandbox", { restart: "n2" });
    await until("/v1/overview", ({ cluster }) => cluster?.silent_nodes.length + cluster?.replicas_behind === 0);
  });
}
