// Amounts, lists and causes that were once shown in part.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import {
  agree,
  api,
  base,
  become,
  key,
  otherNode,
  page,
  pidOf,
  press,
  review,
  secrets,
  see,
  sell,
  signIn,
  simulate,
  until,
  visit,
} from "./browser.js";

const currency = "CAD";

/** @param {RegExp} name */
const row = (name) => page.getByRole("row", { name });

/** @type {(id: string, timeout_s: number) => Promise<unknown>} */
const challenge = (id, timeout_s) =>
  sell(id, { payment_method: "tok_3ds", three_d_secure: { return_url: base, timeout_s } });

/** Gives the chargeback's id at the gateway. @type {(id: string, amount: number) => Promise<string>} */
export async function chargeBack(id, amount) {
  const { operations } = await api("GET", `/v1/checkouts/${id}/timeline`);
  const made = await simulate("chargebacks", { operation: operations[1].gateway_operation, amount });
  await until(`/v1/checkouts/${id}`, (checkout) => checkout.charged_back === amount);
  return made.operations[0].id;
}

export function wholeTruthTests() {
  test("whole: a challenge that is canceled or times out is no decline", async () => {
    await Promise.all([challenge("walked-off", 600), challenge("dozed-off", 1)]);
    await api("POST", "/v1/checkouts/walked-off/cancel?wait=60");
    await sell("refused", { payment_method: "tok_decline" });
    for (const [id, status] of Object.entries({
      "walked-off": "abandoned",
      "dozed-off": "abandoned",
      refused: "declined",
    })) {
      const { operations } = await until(`/v1/checkouts/${id}/timeline`, (checkout) => checkout.finished_at);
      assert.equal(operations[0].status, status);
    }
    await visit("checkouts/walked-off");
    await see("before the shopper had finished 3-D Secure");
    assert.equal(await page.getByText("Declined").count(), 0);
  });

  test("whole: Waiting keeps the orders whose challenges are being read in an outage", async () => {
    const ids = Array.from({ length: 12 }, (_, index) => `polled-${index}`);
    await Promise.all([...ids.map((id) => challenge(id, 9)), sell("polled-not", { capture: "manual" }, 2)]);
    await api("PUT", "/v1/sandbox", { weather: "outage" });
    try {
      await until("/v1/overview", ({ checkouts }) => checkouts.open >= ids.length);
      await visit("checkouts?show=waiting");
      await row(/polled-not/).waitFor();
      assert.equal(await row(/polled-/).count(), ids.length + 1);
      const paged = [];
      for (let list = { more: true, next: "", checkouts: [{ id: "" }] }; list.more;) {
        list = await api("GET", `/v1/waiting-checkouts?limit=1${list.next && `&after=${list.next}`}`);
        paged.push(...list.checkouts.map(({ id }) => id).filter((id) => id.startsWith("polled-")));
      }
      assert.deepEqual(paged.sort(), [...ids, "polled-not"].sort());
    } finally {
      await api("PUT", "/v1/sandbox", { weather: "healthy" });
      await Promise.all([...ids, "polled-not"].map((id) => api("POST", `/v1/checkouts/${id}/cancel?wait=60`)));
    }
  });

  test("whole: adding a gateway with a live one's address and key renames nothing", async () => {
    const [live] = (await api("GET", "/v1/gateways")).gateways;
    await visit("gateways");
    await press("Add a gateway");
    await page.getByLabel("Name").fill("twin");
    await page.getByLabel("Address").fill(live.url);
    await page.getByRole("dialog").getByLabel("Key").fill(secrets().gateway_key);
    await page.getByLabel("Webhook secret").fill(secrets().webhook_secret);
    await press("Add");
    await see(`The gateway ${live.name} has this address and key already`);
    await press("Close");
    assert.equal((await api("GET", "/v1/gateways")).gateways[0].name, live.name);
  });

  test("whole: a release names the reserve's share, and a payout leaves the kept balance", async () => {
    await visit("sellers/reserved?currency=CAD");
    await press("Settings");
    await page.getByLabel("Percent held in reserve").fill("12.5");
    await page.getByLabel("Days held").fill("30");
    await page.getByLabel("Balance to keep in CAD").fill("3");
    await press("Save the settings");
    await see("The settings are saved");
    await sell("reserved", { currency, legs: [{ seller: "reserved", amount: 1000, payable_on_release: true }] });
    await visit("sellers/reserved?show=pending");
    await press("Release");
    await see("CA$8.75 becomes payable to reserved, and CA$1.25 goes to their reserve");
    await agree();
    await see("CA$10.00 is released. CA$1.25 of it went to the reserve");
    const [{ payable, reserve }] = (await api("GET", "/v1/sellers/reserved/balances")).balances;
    assert.deepEqual([payable, reserve], [875, 125]);

    await press("Pay out CAD");
    await page.getByLabel("Amount in CAD").fill("5.76");
    await press("Review");
    await see("only CA$5.75 is left");
    await page.getByLabel("Amount in CAD").fill("5.75");
    await agree();
    await see("Payout of CA$5.75 to reserved: paid");
  });

  test("whole: a search doesn't count a pending refund as refunded", async () => {
    await sell("searched", { currency, shopper: "searcher" });
    await api("PUT", "/v1/checkouts/searched/refunds/paid?wait=60", { seller: "searched", amount: 300 });
    await api("PUT", "/v1/sandbox", { weather: "outage" });
    try {
      await api("PUT", "/v1/checkouts/searched/refunds/slow", { seller: "searched", amount: 200 });
      await visit("checkouts?find=searcher");
      await row(/CA\$3\.00 CA\$2\.00 waits for the gateway/).waitFor();
    } finally {
      await api("PUT", "/v1/sandbox", { weather: "healthy" });
    }
  });

  test("whole: a refund isn't confirmed at its old amount or shares after a chargeback", async () => {
    await sell("overtaken", { currency });
    await visit("checkouts/overtaken");
    await press("Give back all");
    await see("Give back CA$10.00");
    await chargeBack("overtaken", 400);
    await agree();
    await see("Nothing was sent, since CA$6.00 remains by now");
    await press("Close");

    await press("Refund");
    await page.getByLabel("Amount in CAD").fill("6");
    await api("PUT", "/v1/checkouts/overtaken/refunds/r?wait=60", { seller: "overtaken", amount: 100 });
    await press("Review");
    await see("only CA$5.00 is left");
    await press("Close");

    const funding = [{ source: "gift", amount: 500 }];
    await sell("redivided", { currency, legs: [{ seller: "redivided", amount: 1000, funding }] });
    await visit("checkouts/redivided");
    await press("Refund");
    await page.getByLabel("Amount in CAD").fill("4");
    await review();
    await see("the card CA$2.00, gift CA$2.00");
    await chargeBack("redivided", 500);
    await agree();
    await see("Nothing was sent, since by now it goes back to gift, and nothing to the card");
    await press("Close");
    assert.deepEqual((await api("GET", "/v1/checkouts/redivided/refunds")).refunds, []);
  });

  test("whole: a run names its group, a seller in debt and the part that came back", async () => {
    for (const seller of ["grouped", "indebted"]) {
      await api("PUT", `/v1/sellers/${seller}/settings`, {
        payout_group: "weekly",
        block_if_in_debt: true,
        if_version: 0,
      });
      await sell(seller, { currency });
    }
    const debt = { debit: "seller:indebted:payable", credit: "platform:adjustments", reason: "a fine" };
    await api("PUT", "/v1/sellers/indebted/adjustments/fine", { currency: "EUR", amount: 100, ...debt });
    await visit("payouts");
    await press("Start a run");
    await page.getByLabel("Currency").fill(currency);
    await page.getByLabel("Minimum").fill("0");
    await page.getByLabel("Payout group").fill("weekly");
    await press("See the total");
    await see("1 seller are blocked by a debt");
    await agree();
    await see("in the group weekly");
    await page.locator(".figure", { hasText: "Blocked by a debt" }).getByText("CA$10.00").waitFor();
    const { entries } = await until("/v1/sellers/grouped/statement?currency=CAD", (page) => page.entries.length === 3);
    await simulate("payout-returns", { operation: entries.at(-1).gateway_operation, amount: 250 });
    await row(/CA\$10\.00.*CA\$2\.50 came back.*grouped/).waitFor();
  });

  test("whole: a refusal names the node that has woken from a stall", async () => {
    await visit("overview");
    await see("Refusals");
    const pid = pidOf("n2");
    process.kill(pid, "SIGSTOP");
    const late = fetch(`${otherNode()}/v1/sellers/late/payout-holds/h`, {
      method: "PUT",
      headers: { authorization: `Bearer ${key}` },
      body: '{"reason": "late"}',
    });
    await sleep(3500);
    process.kill(pid, "SIGCONT");
    assert.equal((await late).status, 503);
    await see("The node n2 has just woken from a stall");
    await until("/v1/overview", ({ cluster }) => cluster.silent_nodes.length + cluster.leaderless_shards === 0);
  });

  test("whole: a key that is revoked while it is signed in is told so", async () => {
    await become((await api("POST", "/v1/keys", { name: "leaver", scope: "read-only" })).key);
    await api("DELETE", "/v1/keys/leaver");
    await see("This key was revoked");
    await signIn(key);
    await page.getByRole("button", { name: "Sign out" }).waitFor();
  });
}
