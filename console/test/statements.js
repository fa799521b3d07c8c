// The console states no sum, credit or health that isn't so.

import assert from "node:assert/strict";
import { test } from "node:test";
import { api, page, press, see, sell, simulate, until, visit } from "./browser.js";
import { alter } from "./health.js";

/** @param {string} seller */
const funded = (seller) => ({
  currency: "PLN",
  legs: [{ seller, amount: 1000, funding: [{ source: "gifts", amount: 400 }] }],
});

export function statementTests() {
  test("statement: a funded order's dialogs give each tender's part", async () => {
    await sell("part-gift", { capture: "manual", ...funded("part-gift") }, 0);
    await until("/v1/checkouts/part-gift", ({ status }) => status === "authorized");
    await visit("checkouts/part-gift");
    for (const action of ["Capture", "Cancel leg", "Give back all"]) {
      if (action === "Give back all") {
        await api("POST", "/v1/checkouts/part-gift/capture?wait=60");
      }
      await press(action);
      await page
        .getByRole("dialog")
        .getByText(/the card PLN\s6\.00, gifts PLN\s4\.00/)
        .waitFor();
      await press("Close");
    }
  });

  test("statement: a chargeback that was won or taken over says so, and offers nothing", async () => {
    for (const id of ["cost-won", "cost-moved"]) {
      await sell(id, { currency: "PLN" });
      const { operations } = await api("GET", `/v1/checkouts/${id}/timeline`);
      await simulate("chargebacks", { operation: operations[1].gateway_operation });
      const [fact] = (await until(`/v1/late-facts?order=newest&seller=${id}`, (all) => all.late_facts?.length))
        .late_facts;
      await until(`/v1/checkouts/${id}`, ({ charged_back }) => charged_back === 1000);
      await (id === "cost-won"
        ? simulate("chargeback-reversals", { operation: fact.gateway_operation })
        : api("PUT", `/v1/late-facts/${fact.id}/allocation`, { platform_share: 300 }));
      await visit(`chargebacks?type=chargeback&seller=${id}`);
      await page.getByRole("cell", { name: id === "cost-won" ? /^Won$/ : /3\.00 was taken over/ }).waitFor();
      assert.equal(await page.getByRole("button", { name: "Take over" }).count(), 0);
    }
  });

  test("statement: so does one that was won beside another of its capture", async () => {
    await sell("two-disputes", { currency: "PLN" });
    await whileDisputed("two-disputes", 300, async () => {});
    // The simulated gateway charges a capture back only once.
    await alter("/v1/checkouts/two-disputes", (now) => {
      now.legs[0].charged_back = 400;
    });
    await visit("chargebacks?type=chargeback&seller=two-disputes");
    await page.getByRole("row", { name: /two-disputes.*Won/ }).waitFor();
    assert.equal(await page.getByRole("button", { name: "Take over" }).count(), 0);
    await page.unrouteAll({ behavior: "wait" });
  });

  test("statement: a chargeback of what was refunded offers nothing", async () => {
    await sell("gone-twice", { currency: "PLN" });
    await api("PUT", "/v1/checkouts/gone-twice/full-refunds/all?wait=60", {});
    await whileDisputed("gone-twice", 1000, async () => {
      await visit("chargebacks?type=chargeback&seller=gone-twice");
      await page.getByRole("cell", { name: "The seller bears nothing" }).waitFor();
    });
  });

  test("statement: a card that was charged back isn't promised a part of a refund", async () => {
    const legs = [{ seller: "cardless", amount: 1000, funding: [{ source: "gifts", amount: 400 }] }];
    await sell("cardless", { currency: "PLN", legs });
    await whileDisputed("cardless", 600, async () => {
      await visit("checkouts/cardless");
      await press("Give back all");
      await page.getByRole("dialog").getByText("goes back to gifts, and nothing to the card").waitFor();
      await press("Close");
    });
  });

  test("statement: a leg that waits for its capture isn't said to have nothing left", async () => {
    await sell("waiting-leg", { currency: "PLN", capture: "manual" }, 0);
    await visit("checkouts/waiting-leg");
    await page.getByRole("button", { name: "Capture leg" }).waitFor();
    assert.equal(await page.getByText(/0\.00 left/).count(), 0);
    await api("POST", "/v1/checkouts/waiting-leg/cancel?wait=60");
  });

  test("statement: a checkout that a restore may have lost says so", async () => {
    await page.route("**/v1/checkouts/mislaid/timeline", (route) =>
      route.fulfill({ status: 404, json: { code: "maybe_lost" } }),
    );
    await visit("checkouts/mislaid");
    await page.getByText("A restore may have lost this checkout").waitFor();
    await page.unrouteAll({ behavior: "wait" });
  });

  test("statement: the overview names what stops payments", async () => {
    await alter("/v1/overview", (now) => {
      const [first] = now.gateways;
      now.gateways = [
        { ...first, state: "retired" },
        { ...first, name: "b", takes_plain_orders: false },
      ];
      now.archive = { lag_ms: 9000, wait: true };
    });
    await visit("overview");
    await page.locator(".notice.bad").getByText("No active gateway takes plain orders").waitFor();
    assert.equal(await page.getByText("All are well").count(), 0);
    await visit("cluster");
    await page.getByRole("heading", { name: "Cluster", level: 1 }).waitFor();
    await page.locator(".notice.bad").getByText("Payments wait for the archive").waitFor();
    await page.unrouteAll({ behavior: "wait" });
  });

  test("statement: an idle gateway's health is unknown, and adding its name again overwrites nothing", async () => {
    await alter("/v1/overview", ({ gateway }) => (gateway.health = "idle"));
    await visit("gateways");
    await page.getByRole("cell", { name: "Unknown" }).waitFor();
    await page.unrouteAll({ behavior: "wait" });
    await press("Add a gateway");
    const typed = { name: "gateway-1", url: "http://127.0.0.1:1", key: "k", webhook_secret: "whsec_AAAAAAAA" };
    for (const [name, value] of Object.entries(typed)) {
      await page.getByRole("dialog").locator(`[name=${name}]`).fill(value);
    }
    await press("Add");
    await see("There is a gateway gateway-1 already");
    await press("Close");
  });

  test("statement: the audit page keeps its form when its days are backwards", async () => {
    await visit("audit?from=2030-01-02&to=2030-01-01");
    await see("The last day is before the first");
    assert.equal(await page.getByLabel("Last day").inputValue(), "2030-01-01");
  });
}

/** The dispute is won afterwards, since later tests expect no break. @param {string} id @param {number} amount @param {() => Promise<void>} look */
async function whileDisputed(id, amount, look) {
  const { operations } = await api("GET", `/v1/checkouts/${id}/timeline`);
  await simulate("chargebacks", { operation: operations[1].gateway_operation, amount });
  await until(`/v1/checkouts/${id}`, ({ charged_back }) => charged_back === amount);
  await look();
  const [fact] = (await api("GET", `/v1/late-facts?order=newest&seller=${id}`)).late_facts;
  await simulate("chargeback-reversals", { operation: fact.gateway_operation });
  await until(`/v1/checkouts/${id}`, (now) => now.id && !now.charged_back);
}
