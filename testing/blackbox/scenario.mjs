// One scenario, in a process of its own. It sends its verdicts to run.mjs.
import { mkdirSync, writeFileSync } from "node:fs";
import { loadavg } from "node:os";
import { judge } from "./judge.mjs";
import { Rig } from "./rig.mjs";
import { Stage } from "./stage.mjs";
import { isOk, isRefusal, isUnknown } from "./tools.mjs";

const [name = "", seed = "", folder = "", oldBuild = "", roundTripMs = ""] = process.argv.slice(2);
// Exiting is what kills the nodes.
for (const event of ["SIGINT", "SIGTERM", "disconnect"]) process.on(event, () => process.exit(1));
mkdirSync(folder);
const rig = new Rig(folder, oldBuild, Number(roundTripMs));
const stage = new Stage(rig, name, Number(seed));
const evidence = await stage.perform();
rig.children.forEach((child) => child.kill("SIGKILL"));
writeFileSync(`${folder}/evidence.json`, JSON.stringify(evidence));
const verdicts = judge(evidence);
const { calls, finals, operations, breaks, readings } = evidence;
const [answered, refused, unknown] = [isOk, isRefusal, isUnknown].map((test) => calls.filter(test).length);
const summary =
  `${stage.traffic.arrivals} shoppers (${stage.traffic.leftOut} left out); ` +
  `${Object.keys(finals).length} payments saved; calls: ${answered} answered, ${refused} refused, ${unknown} unknown; ` +
  `${operations.length} gateway operations; ${breaks.length} breaks; ${readings.length} lists of entries read; ` +
  `load average ${Math.round(loadavg()[0] ?? 0)}`;
process.send?.({ summary, verdicts }, () => process.exit(0));
