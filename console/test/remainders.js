// The console knows how much is left to refund, capture, take over or pay out, and what came back.

import assert from "node:assert/strict";
import { test } from "node:test";
import { alter } from "./health.js";
import { agree, api, closed, page, press, see, sell, simulate, until, visit } from "./browser.js";

/** @param {string} id */
export const firstCaptureOf = async (id) =>
  (await api("GET", `/v1/checkouts/${id}/timeline`)).operations[1].gateway_operation;

/** @type {(opener: string, label: string, amount: string, shown: RegExp) => Promise<void>} */
export async function review(opener, label, amount, shown) {
  await press(opener);
  await page.getByLabel(label).fill(amount);
  await press("Review");
  await page.getByRole("dialog").getByText(shown).first().waitFor();
  await press("Close");
}

export function remainderTests() {
  for (const { fact, left } of [
    { fact: "chargebacks", left: 35 },
    { fact: "failures", left: 5 },
  ]) {
    test(`remainder: after ${fact}, a full refund gives back what it shows`, async () => {
      const id = `left-${fact}`;
      const funding = [{ source: "gifts", amount: 6000 }];
      await sell(`${id}-cover`, { currency: "CZK", legs: [{ seller: "cover", amount: 20_000 }] });
      await sell(id, {
        currency: "CZK",
        legs: [
          { seller: id, amount: 10_000, funding },
          { seller: "small", amount: 500 },
        ],
      });
      if (fact === "chargebacks") {
        await api("PUT", `/v1/checkouts/${id}/refunds/half?wait=60`, { seller: id, amount: 5000 });
      }
      await simulate(fact, { operation: await firstCaptureOf(id) });
      const [booked] = (await until(`/v1/late-facts?order=newest&seller=${id}`, (all) => all.late_facts?.length))
        .late_facts;
      await visit(`checkouts/${id}`);
      await press("Give back all");
      await page.getByRole("button", { name: new RegExp(`Give back CZK\\s${left}\\.00`) }).click();
      await closed();
      const { refunded } = await api("GET", `/v1/checkouts/${id}`);
      assert.equal(refunded, left * 100 + (fact === "chargebacks" ? 5000 : 0));
      // The shopper got back more than they paid, and later tests expect no break.
      if (fact === "chargebacks") {
        await simulate("chargeback-reversals", { operation: booked.gateway_operation });
        await until(`/v1/checkouts/${id}`, (now) => now.id && !now.charged_back);
      }
    });
  }

  test("remainder: lists leave out a capture that failed late", async () => {
    await sell("listed-cover", { currency: "CZK", legs: [{ seller: "cover", amount: 20_000 }] });
    const legs = [
      { seller: "listed", amount: 2100 },
      { seller: "small", amount: 700 },
    ];
    await sell("listed-late", { shopper: "lister", currency: "CZK", legs });
    await simulate("failures", { operation: await firstCaptureOf("listed-late") });
    for (const list of ["checkouts", "checkouts?find=lister"]) {
      await visit(list);
      await (list === "checkouts"
        ? see("The latest to finish")
        : page.getByRole("heading", { name: "Search" }).waitFor());
      await page.getByRole("row", { name: /\b7\.00.*listed-late/ }).waitFor();
    }
    await page.route(/listed-late\/timeline/, (route) => route.fulfill({ status: 503, json: {} }));
    await page.getByRole("row", { name: /Unknown.*listed-late/ }).waitFor();
    await page.unrouteAll({ behavior: "wait" });
  });

  test("remainder: a capture, refund or take-over of more than there is isn't offered", async () => {
    await sell("excess", { capture: "manual", currency: "JPY" }, 0);
    await visit("checkouts/excess");
    await review("Capture leg", "Amount in JPY", "1001円", /only ¥1,000 is left/);
    await api("POST", "/v1/checkouts/excess/capture?wait=60");
    await review("Refund", "Amount in JPY", "1001", /only ¥1,000 is left/);
    await simulate("chargebacks", { operation: await firstCaptureOf("excess") });
    await until("/v1/checkouts/excess", ({ charged_back }) => charged_back === 1000);
    await visit("chargebacks?seller=excess");
    await review("Take over", "Borne by the platform", "1001", /only ¥1,000 is left/);
  });

  test("remainder: a payout warns of what the gateway lacks", async () => {
    await sell("gifted", {
      currency: "JOD",
      legs: [{ seller: "gifted", amount: 5000, funding: [{ source: "gifts", amount: 4000 }] }],
    });
    await visit("sellers/gifted");
    await review("Pay out JOD", "Amount in JOD", "5", /A payout above JOD\s1\.000 overdraws the gateway/);
    await review("Pay out JOD", "Amount in JOD", "JD 1.250", /Pay out JOD\s1\.250/);
    // A retired gateway's money is in the trial balance, and not in what is available.
    await alter("/v1/payout-run-preview?currency=JOD", (preview) => (preview.available = 250));
    await review("Pay out JOD", "Amount in JOD", "5", /A payout above JOD\s0\.250 overdraws the gateway/);
    await page.unrouteAll({ behavior: "wait" });
  });

  test("remainder: a key's limit is a sum of money", async () => {
    const { key } = await api("POST", "/v1/keys", { name: "petty", scope: "finance", max_amount: { JOD: 500 } });
    await page.route(
      /console-.*wait/,
      (route) => route.continue({ headers: { ...route.request().headers(), authorization: `Bearer ${key}` } }),
      { times: 1 },
    );
    await press("Pay out JOD");
    await page.getByLabel("Amount in JOD").fill("1");
    await agree();
    await see(/This key's limit is JOD\s0\.500/);
    await press("Close");
  });

  test("remainder: a run shows what came back", async () => {
    await sell("sent-back", { currency: "RON" });
    await api("PUT", "/v1/payout-runs/sent-back", { currency: "RON" });
    await until("/v1/payout-runs/sent-back", ({ status }) => status === "completed");
    const payout = "/v1/sellers/sent-back/payouts/run-sent-back";
    const { entries } = await api("GET", "/v1/sellers/sent-back/statement?currency=RON");
    await simulate("payout-returns", { operation: entries.at(-1).gateway_operation });
    await until(payout, ({ status }) => status === "returned");
    await visit("payouts/sent-back");
    await page
      .locator(".figures")
      .getByText("Came back")
      .locator("..")
      .getByText(/RON\s10\.00/)
      .waitFor();
    await see("Paid, before returns");
  });
}
