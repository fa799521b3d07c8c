// Pages show what was really charged and paid, and lead where they say.

import assert from "node:assert/strict";
import { test } from "node:test";
import { agree, api, base, open, page, press, see, sell, simulate, until, visit } from "./browser.js";

/** @param {string} term */
async function find(term) {
  await page.getByLabel("Checkout id").fill(term);
  await page.keyboard.press("Enter");
}

export function trueWordsTests() {
  test("an order shows what was captured, and a canceled leg has no share", async () => {
    await visit("checkouts/apart");
    await page.getByRole("heading", { name: /^\$4\.00/ }).waitFor();
    await page.getByRole("row", { name: /dropper.*None$/ }).waitFor();
  });

  test("a hold's release leaves out what was captured and then refunded", async () => {
    const legs = [2599, 1000].map((amount) => ({ seller: `half-${amount}`, amount }));
    await sell("half", { payment_method: "tok_decline_second_capture", legs });
    await visit("checkouts/half");
    await see("Release of the hold");
    const story = await page.locator(".timeline").innerText();
    const cents = (/** @type {string} */ what) =>
      Number(new RegExp(`${what} of \\$([\\d.]+)`).exec(story)?.[1]?.replace(".", ""));
    assert.equal(cents("Release of the hold") + cents("Refund of the capture"), 3599);
  });

  test("a canceled run lists those whom it never reached, and the next run's dialog says what it was", async () => {
    const sellers = Array.from({ length: 30 }, (_, number) => `left-${number}`);
    const legs = [...sellers.map((seller) => ({ seller, amount: 1000 })), { seller: "small", amount: 500 }];
    await sell("left-out", { currency: "SEK", legs });
    await api("POST", "/v1/intake/payouts/pause");
    const { history } = await api("GET", "/v1/session");
    const id = `console-${history}-${(await api("GET", "/v1/payout-runs")).runs.length + 1}`;
    await api("PUT", `/v1/payout-runs/${id}`, { currency: "SEK", minimum: 500 });
    await until(`/v1/payout-runs/${id}`, (run) => run.accounts > 0);
    await api("POST", `/v1/payout-runs/${id}/cancel`);
    await until(`/v1/payout-runs/${id}`, (run) => run.status === "canceled");
    await api("POST", "/v1/intake/payouts/resume");
    const listed = [];
    for (let unpaid = { more: true, next: "", unpaid: [{ seller: "" }] }; unpaid.more;) {
      unpaid = await api("GET", `/v1/payout-runs/${id}/unpaid?limit=4${unpaid.next && `&after=${unpaid.next}`}`);
      listed.push(...unpaid.unpaid.map(({ seller }) => seller));
    }
    assert.deepEqual(listed.sort(), sellers.sort());
    await visit(`payouts/${id}`);
    await see("Never reached 31 of 31 sellers with an account in SEK");
    await page
      .getByRole("row", { name: /SEK\s10\.00 Canceled left-/ })
      .nth(24)
      .waitFor();

    await visit("payouts");
    for (const currency of ["SEK", "DKK"]) {
      await press("Start a run");
      await page.getByLabel("Currency").fill(currency);
      await Promise.all([page.waitForResponse(/payout-runs\?limit=100/), press("See the total")]);
      await (currency === "SEK"
        ? see(/An earlier run for SEK.* was canceled, having paid SEK\s0\.00/)
        : page.waitForResponse(/limit=20/));
      assert.equal(await page.getByText("An earlier run").count(), currency === "SEK" ? 1 : 0);
      assert.equal(await page.getByRole("checkbox").count(), 0);
      await press("Close");
    }
  });

  test("a payout shows how much of it came back", async () => {
    await sell("bounced");
    await api("PUT", "/v1/sellers/bounced/payouts/p?wait=60", { currency: "USD", amount: 1000 });
    const { entries } = await api("GET", "/v1/sellers/bounced/statement?currency=USD");
    await simulate("payout-returns", { operation: entries.at(-1).gateway_operation, amount: 250 });
    await visit("sellers/bounced?show=payouts");
    await see("$2.50 came back");
  });

  test("search finds a payout by the gateway's id of it or of its return, and a seller", async () => {
    const { entries } = await api("GET", "/v1/sellers/bounced/statement?currency=USD");
    for (const { gateway_operation } of entries.slice(-2)) {
      await find(gateway_operation);
      await see(gateway_operation);
      await page.getByRole("row", { name: /\$10\.00.* p bounced \$2\.50/ }).waitFor();
    }
    await open("Chargebacks");
    await page
      .getByRole("row", { name: /\$2\.50.*Payout returned.*bounced/ })
      .getByRole("link", { name: "p", exact: true })
      .click();
    await page.getByRole("row", { name: / p bounced / }).waitFor();
    await find("alder-books");
    await see("A seller has this id");
    await find("no such thing");
    await see("Nothing was found");
  });

  test("a capture and a refund that failed later say so", async () => {
    await sell("undone", { legs: ["kept", "lost"].map((seller) => ({ seller, amount: 1000 })) });
    await api("PUT", "/v1/checkouts/undone/refunds/r?wait=60", { seller: "kept", amount: 300 });
    const { entries } = await until("/v1/checkouts/undone/entries", (all) =>
      JSON.stringify(all).includes("refund_paid"),
    );
    for (const { kind, seller, gateway_operation } of entries) {
      if (kind === "refund_paid" || (kind === "sale" && seller === "lost")) {
        await simulate("failures", { operation: gateway_operation });
      }
    }
    await visit("checkouts/undone");
    await page.getByRole("row", { name: /lost Failed later.*None$/ }).waitFor();
    await see("The shopper didn't get it");
    await page.getByRole("heading", { name: /^\$10\.00/ }).waitFor();
    const { checkouts } = await api("GET", "/v1/recent-checkouts");
    const now = await api("GET", "/v1/checkouts/undone");
    assert.equal(checkouts.find((/** @type {{id: string}} */ each) => each.id === "undone").version, now.version);
  });

  test("a capture says that it is done", async () => {
    await sell("by-hand", { capture: "manual" }, 0);
    await visit("checkouts/by-hand");
    await press("Capture");
    await agree();
    await see(/The checkout by-hand is captured|The capture is under way/);
  });

  test("a statement isn't downloaded up to a day that doesn't exist", async () => {
    await visit("sellers/bounced");
    const day = page.getByLabel("To", { exact: true });
    await day.pressSequentially("11312026");
    let downloads = 0;
    const count = () => downloads++;
    page.on("request", (request) => request.url().includes("format=csv") && count());
    await press("Download CSV");
    await open("Ledger");
    await see("The trial balance now");
    assert.equal(downloads, 0);
  });

  test("a link to a seller opens the currency of the payment, and a slow refresh doesn't change it", async () => {
    await sell("yen", { currency: "JPY", legs: [{ seller: "both", amount: 90_000 }] });
    await sell("dollars", { legs: [{ seller: "both", amount: 100 }] });
    await visit("checkouts/dollars");
    await page.getByRole("link", { name: "both" }).first().click();
    await page.getByRole("button", { name: "Pay out USD" }).waitFor();

    /** @type {Promise<import("playwright-core").Route>} */
    const heldUp = new Promise((hold) => page.route("**/both/balances", hold, { times: 1 }));
    const slow = await heldUp;
    await page.getByRole("link", { name: "JPY statement" }).click();
    await page.getByRole("button", { name: "Pay out JPY" }).waitFor();
    await Promise.all([page.waitForRequest(/statement\?currency=USD/), slow.continue()]);
    assert.match(page.url(), /currency=JPY/);
  });

  test("a shopper who has the id of another's checkout is found, and so is that checkout", async () => {
    await sell("1001");
    await sell("of-1001", { shopper: "1001" });
    await until("/v1/search/checkouts?shopper=1001", ({ checkouts }) => checkouts.length > 0);
    await find("1001");
    await page.getByRole("link", { name: "of-1001" }).waitFor();
    await see("There is also the checkout");
  });

  test("a run's total says that all payouts are held", async () => {
    await visit("payouts");
    await api("PUT", "/v1/payout-holds/preview", { reason: "an audit" });
    await press("Start a run");
    await press("See the total");
    await see("The run waits, and pays once that hold is released");
    await press("Close");
    await api("DELETE", "/v1/payout-holds/preview");
  });

  test("keys that only look get no challenge's link, and a support key no seller's funds", async () => {
    await sell("asked", { payment_method: "tok_3ds", three_d_secure: { return_url: base } });
    /** @type {(scope: string, path: string) => Promise<Response>} */
    const getAs = async (scope, path) => {
      const { key } = await api("POST", "/v1/keys", { name: `${scope}-${path.length}`, scope });
      return fetch(base + path, { headers: { authorization: `Bearer ${key}` } });
    };
    for (const scope of ["read-only", "support", "checkout"]) {
      const text = await (await getAs(scope, "/v1/checkouts/asked/timeline")).text();
      assert.match(text, /requires_action/);
      assert.equal(text.includes("/challenges/"), scope === "checkout");
    }
    assert.equal((await getAs("support", "/v1/checkouts/parcel/legs/courier/funds")).status, 403);
    await api("POST", "/v1/checkouts/asked/cancel?wait=60");
  });
}
