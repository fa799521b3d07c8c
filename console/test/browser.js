// Starts one `tpay up` and one Chromium, which all the tests of a `*.test.js` share.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, mkdtempSync, readFileSync, readdirSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { delimiter, join } from "node:path";
import { createInterface } from "node:readline";
import { after, before } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { chromium } from "playwright-core";

const PATIENCE_MS = 60_000;
export const MARKUP = `<img src=x onerror="document.title='run'">`;

const folder = mkdtempSync(join(tmpdir(), "tpay-console-"));
const executablePath = (process.env.PATH ?? "")
  .split(delimiter)
  .map((each) => join(each, "chromium"))
  .find(existsSync);
assert.ok(executablePath, "this test needs chromium on the PATH");

const browser = await chromium.launch({ executablePath });
const context = await browser.newContext();
export const page = await context.newPage();
context.setDefaultTimeout(PATIENCE_MS);

/** @type {string[]} Script errors, and whatever the page's policy had to block. */
const faults = [];
page.on("pageerror", (error) => faults.push(error.message));
page.on("console", (line) => /Content Security Policy|Trusted/.test(line.text()) && faults.push(line.text()));

/** @type {import("node:child_process").ChildProcessByStdio<null, import("node:stream").Readable, null>} */
let up;

export let base = "";
export let key = "";

/** Repeats a call that is told to try again, as a client should. @type {(method: string, path: string, body?: object, headers?: object) => Promise<any>} */
export async function api(method, path, body, headers) {
  const request = { method, headers: { authorization: `Bearer ${key}`, ...headers }, body: JSON.stringify(body) };
  for (const deadline = Date.now() + PATIENCE_MS; ; await sleep(100)) {
    const answer = await fetch(base + path, request);
    const json = await answer.json();
    const offered = answer.headers.get("tpay-settings-version");
    if (offered) {
      return api(method, path, body, { ...headers, "tpay-settings-version": offered });
    }
    if (![429, 503].includes(answer.status) || Date.now() > deadline) {
      return json;
    }
  }
}

/** @type {(path: string, isReady: (answer: any) => boolean) => Promise<any>} */
export async function until(path, isReady) {
  for (let tries = 0; tries < 600; tries++) {
    const answer = await api("GET", path);
    if (isReady(answer)) {
      return answer;
    }
    await sleep(100);
  }
  assert.fail(`${path} never got there`);
}

const saved = () => JSON.parse(readFileSync(join(folder, "up.json"), "utf8"));

/** @returns {{gateway_key: string, webhook_secret: string}} */
export const secrets = () => saved().secrets;

/** Has the simulated gateway do something by itself. @type {(what: string, body: object) => Promise<any>} */
export async function simulate(what, body) {
  const headers = { authorization: `Bearer ${secrets().gateway_key}` };
  const request = { method: "POST", headers, body: JSON.stringify(body) };
  return (await fetch(`http://127.0.0.1:${saved().ports.first}/sim/${what}`, request)).json();
}

export const otherNode = () => base.replace(/\d+$/, (port) => String(Number(port) + 1));

/** The process of one of the nodes that this `tpay up` has started. @param {string} node */
export function pidOf(node) {
  const children = readdirSync(`/proc/${up.pid}/task`).flatMap((thread) =>
    existsSync(`/proc/${up.pid}/task/${thread}`)
      ? readFileSync(`/proc/${up.pid}/task/${thread}/children`, "utf8").split(" ")
      : [],
  );
  const pid = children.find(
    (each) => each && readFileSync(`/proc/${each}/cmdline`, "utf8").includes(join(folder, node)),
  );
  assert.ok(pid, `${node} isn't running`);
  return Number(pid);
}

/** @type {(node: string, place: string, work: (tab: typeof page) => Promise<void>) => Promise<void>} */
export async function inAnotherTab(node, place, work) {
  const tab = await context.newPage();
  await tab.goto(`${node}/#key=${key}`);
  await tab.getByRole("navigation", { name: "Pages" }).waitFor();
  await tab.goto(`${node}/#/${place}`);
  await work(tab);
  await tab.close();
}

/** @param {string | RegExp} text */
export const see = (text) => page.getByText(text).first().waitFor();

/** @param {string} name */
export const press = (name, tab = page) => tab.getByRole("button", { name, exact: true }).last().click();

/** Agrees to what a dialog would do with money, reviewing that first if it isn't shown yet. */
export async function agree(tab = page) {
  const primary = tab.getByRole("dialog").locator(".primary:visible");
  if ((await primary.innerText()) === "Review") {
    await primary.click();
    await tab.locator(".effect p").waitFor();
  }
  await primary.click();
}

/** Has a dialog show what it would do with money. */
export async function review() {
  await press("Review");
  await page.locator(".effect p").waitFor();
}

export const closed = () => page.getByRole("dialog").waitFor({ state: "detached" });

/** Keeps the next such request from the node until the test lets it go. @type {(calls: RegExp) => Promise<import("playwright-core").Route>} */
export const holdUp = (calls) => new Promise((hold) => page.route(calls, hold, { times: 1 }));

/** @param {string} name */
export const open = (name) => page.getByRole("navigation", { name: "Pages" }).getByRole("link", { name }).click();

/** @param {string} presented */
export async function signIn(presented) {
  await page.getByLabel("API key").fill(presented);
  await press("Continue");
}

/** @param {string} secret */
export async function become(secret) {
  await press("Sign out");
  await signIn(secret);
  await page.getByRole("button", { name: "Sign out" }).waitFor();
}

/** A checkout of $10 from a seller of the same id. @type {(id: string, changes?: object, waitS?: number) => Promise<any>} */
export const sell = (id, changes = {}, waitS = 60) =>
  api("PUT", `/v1/checkouts/${id}?wait=${waitS}`, {
    shopper: "u",
    currency: "USD",
    payment_method: "tok",
    legs: [{ seller: id, amount: 1000 }],
    ...changes,
  });

/** @param {string} place what follows `#/` */
export const visit = (place) => page.goto(`${base}/#/${place}`);

/** @param {...string} flags */
export const startWith = (...flags) =>
  before(async () => {
    up = spawn(join(import.meta.dirname, "../../tpay"), ["up", "--data", folder, ...flags], {
      stdio: ["ignore", "pipe", "inherit"],
    });
    for await (const line of createInterface(up.stdout)) {
      [, base = "", key = ""] = /Console: +(\S+)\/#key=(\S+)/.exec(line) ?? [];
      if (base) {
        up.stdout.resume();
        return;
      }
    }
    assert.fail("tpay up ended without printing the console's address");
  });

after(async () => {
  await browser.close();
  if (up.kill()) {
    await once(up, "exit");
  }
  rmSync(folder, { recursive: true });
  assert.deepEqual(faults, []);
});
