// Passes a node's peer connections on. SIGUSR2 cuts one node off, and the next one reconnects it.
// A cut holds bytes back and closes nothing, as a dead switch does.
// Usage: node scripts/relay.mjs PORT TARGET_PORT ADVERTISED_ADDRESS_OF_THE_NODE_TO_CUT_OFF

import net from "node:net";

const HANDSHAKE_BYTES = 64;
const [port, targetPort, victim = ""] = process.argv.slice(2);
/** @type {Set<net.Socket>} */
const ofVictim = new Set();
let cut = false;

/** @param {net.Socket} socket */
const obey = (socket) => (cut ? socket.cork() : socket.uncork());

net
  .createServer({ noDelay: true }, (caller) => {
    const callee = net.connect({ port: Number(targetPort), host: "127.0.0.1", noDelay: true });
    // A caller names its address in the handshake.
    caller.on("data", (bytes) => {
      const inHandshake = caller.bytesRead - bytes.length < HANDSHAKE_BYTES;
      if (inHandshake && !ofVictim.has(caller) && (victim.endsWith(`:${port}`) || bytes.includes(victim))) {
        ofVictim.add(caller).add(callee);
        [caller, callee].forEach(obey);
      }
    });
    for (const [from, to] of /** @type {const} */ ([
      [caller, callee],
      [callee, caller],
    ])) {
      from.on("error", () => from.destroy());
      from.on("close", () => {
        ofVictim.delete(from);
        to.destroy();
      });
      from.pipe(to);
    }
  })
  .listen(Number(port), "127.0.0.1");

process.on("SIGUSR2", () => {
  cut = !cut;
  ofVictim.forEach(obey);
});
