// Holds real clusters against the product's promises, from outside:
//   node testing/blackbox/run.mjs [--seed N] [--only SCENARIO] [--at-once N] [--round-trip MS] [--upgrade-from FOLDER_OF_JARS]
import { execFileSync, fork } from "node:child_process";
import { randomInt } from "node:crypto";
import { once } from "node:events";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { parseArgs } from "node:util";
import { PROMISES } from "./judge.mjs";
import { TPAY } from "./rig.mjs";
import { SCENARIOS } from "./scenarios.mjs";
import { now, sum } from "./tools.mjs";

/** @import { Verdict } from "./types.js" */

const HUNG_MS = 480_000;
const { values } = parseArgs({
  options: {
    seed: { type: "string" },
    only: { type: "string", multiple: true },
    "at-once": { type: "string" },
    "round-trip": { type: "string", default: "0" },
    "upgrade-from": { type: "string" },
  },
});
const seed = values.seed ?? `${randomInt(1e9)}`;
const playable = Object.keys(SCENARIOS).filter((name) => values["upgrade-from"] || !SCENARIOS[name]?.needsOldBuild);
const names = values.only ?? playable;
const atOnce = values["at-once"] ?? `${names.length}`;
const areNumbers = /^\d{1,15}$/.test(seed) && /^[1-9]\d?$/.test(atOnce) && /^\d{1,3}$/.test(values["round-trip"]);
if (!areNumbers || names.some((name) => !playable.includes(name))) {
  console.error(`--seed, --at-once and --round-trip take a whole number, and --only one of ${playable.join(", ")}.`);
  process.exit(2);
}
execFileSync(TPAY, ["--version"], { stdio: "inherit" });
const folder = mkdtempSync(`${tmpdir()}/tpay-blackbox-`);
const started = now();
console.log(`Seed ${seed}. Logs are in ${folder}.`);

/** @param {string} name @returns {Promise<Verdict[] | undefined>} */
async function play(name) {
  const oldBuild = (SCENARIOS[name]?.upgrades && values["upgrade-from"]) || "";
  const words = [name, seed, `${folder}/${name}`, oldBuild, values["round-trip"]];
  const child = fork(new URL("scenario.mjs", import.meta.url), words, { timeout: HUNG_MS });
  /** @type {{summary: string, verdicts?: Verdict[]}} */
  let result = { summary: "DID NOT FINISH" };
  child.on("message", (message) => (result = /** @type {typeof result} */ (message)));
  await once(child, "close");
  console.log(`${name} (${Math.round((now() - started) / 1000)} s): ${result.summary}`);
  for (const { name: promise, broken, examples } of result.verdicts ?? []) {
    if (broken > 0) console.log(`  BROKEN ${broken} times: ${promise}\n    ${examples.join("\n    ")}`);
  }
  return result.verdicts;
}

/** @type {(Verdict[] | undefined)[]} */
const results = [];
const unplayed = names.values();
async function playInTurn() {
  for (const name of unplayed) results.push(await play(name));
}
await Promise.all(Array.from({ length: Number(atOnce) }, playInTurn));
let passed = results.every(Boolean);
console.log("\n  CHECKED  BROKEN  SPOILED COPY  PROMISE");
for (const { name } of PROMISES) {
  const verdicts = results.flatMap((each) => each ?? []).filter((verdict) => verdict.name === name);
  const [checked, broken] = [sum(verdicts, (each) => each.checked), sum(verdicts, (each) => each.broken)];
  const caught = verdicts.some((verdict) => verdict.caught);
  // A full run must also have put every promise to the test.
  passed &&= broken === 0 && (values.only !== undefined || (checked > 0 && caught));
  console.log(
    `${`${checked}`.padStart(9)}${`${broken}`.padStart(8)}  ${(caught ? "caught" : "MISSED").padEnd(14)}${name}`,
  );
}
if (passed) rmSync(folder, { recursive: true, maxRetries: 5 });
console.log(
  passed ? `\nNo promise is broken (seed ${seed}).` : `\nFAILED (seed ${seed}). The evidence is in ${folder}.`,
);
process.exitCode = passed ? 0 : 1;
