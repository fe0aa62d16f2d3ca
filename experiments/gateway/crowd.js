// Run by `crowd`, which starts the cluster.
const { once } = require("node:events");
const { readFileSync } = require("node:fs");
const http2 = require("node:http2");
const net = require("node:net");
const { setTimeout: sleep } = require("node:timers/promises");
const tls = require("node:tls");

const { SECURE, TIDEPOOL_CLUSTER, OPERATOR_TOKEN, WEST_TOKEN, HOG_TOKEN, MAJORITY_PIDS } = process.env;
const [host, port] = SECURE.split(":");
const secureContext = tls.createSecureContext({ ca: readFileSync(`${TIDEPOOL_CLUSTER}.crt`) });
const CLAIM = JSON.stringify({ volume: "v", server: "west", epoch: 1 });
const times = (count, make) => Array.from({ length: count }, make);
const held = [];

function hold(socket) {
  held.push(socket.on("error", () => {}));
  return socket;
}
const settled = (socket, event) => new Promise((done) => socket.once(event, done).once("close", () => done("")));
const connect = () => hold(tls.connect({ host, port, secureContext }));
const session = (settings) => hold(http2.connect(`https://${SECURE}`, { secureContext, settings }));
const head = (line, token, length) =>
  `${line} HTTP/1.1\r\nAuthorization: Bearer ${token}\r\n` +
  `Content-Type: application/json\r\nContent-Length: ${length}\r\n\r\n`;
const stream = (on, method, path, token) =>
  on
    .request({ ":method": method, ":path": path, authorization: `Bearer ${token}`, "content-type": "application/json" })
    .on("error", () => {});

async function ask(line, token, body = "") {
  const socket = connect();
  socket.write(head(line, token, body.length) + body);
  return String(await settled(socket, "data")).startsWith("HTTP/1.1 200");
}

async function streams(connections, each, settings) {
  for (let i = 0; i < connections; i++) {
    const on = session(settings);
    await once(on, "remoteSettings");
    times(256, () => each(on));
  }
  await sleep(1000);
}

const crowds = {
  nobody: async () => {},
  "1,024 idle connections": async () => {
    for (let i = 0; i < 32; i++) await Promise.all(times(32, () => ask("GET /v1/whoami", HOG_TOKEN)));
  },
  "3,000 silent connections": async () => {
    for (let i = 0; i < 3000; i++) await settled(hold(net.connect(port, host)), "connect");
  },
  "1,500 unfinished handshakes": async () => {
    const tap = net.createServer().listen(0, "127.0.0.1");
    await once(tap, "listening");
    hold(tls.connect({ host: "127.0.0.1", port: tap.address().port }));
    const [hello] = await once(hold((await once(tap, "connection"))[0]), "data");
    tap.close();
    for (let i = 0; i < 50; i++) {
      await Promise.all(
        times(30, () => {
          const socket = hold(net.connect(port, host));
          socket.write(hello);
          return settled(socket, "data");
        }),
      );
    }
  },
  "5,120 half-sent requests of one token": () => streams(20, (on) => stream(on, "POST", "/v1/put", HOG_TOKEN)),
  "5,120 unread answers of one token": () =>
    streams(20, (on) => stream(on, "GET", "/v1/whoami", HOG_TOKEN), { initialWindowSize: 0 }),
  "512 half-sent requests without a token": () => streams(2, (on) => stream(on, "POST", "/v1/put", "none")),
};

async function cancelled() {
  const signal = (name) => MAJORITY_PIDS.split(" ").forEach((pid) => process.kill(Number(pid), name));
  const on = session();
  await once(on, "remoteSettings");
  signal("SIGSTOP");
  try {
    const promote = stream(on, "POST", "/v1/promote", OPERATOR_TOKEN).end(CLAIM);
    const answer = settled(promote, "response");
    for (let i = 0; i < 10 && !on.closed && !on.destroyed; i++) {
      const calls = times(100, () => stream(on, "GET", "/v1/read?volume=v", OPERATOR_TOKEN));
      await sleep(50);
      calls.forEach((call) => call.close(http2.constants.NGHTTP2_CANCEL));
    }
    signal("SIGCONT");
    console.log(`1,000 cancelled calls: the promote beside them got ${(await answer)[":status"] ?? "no answer"}`);
  } finally {
    signal("SIGCONT");
  }
}

async function main() {
  const volume = JSON.stringify({ volume: "v", primary: "east", secondary: "west" });
  for (let i = 0; i < 50 && !(await ask("POST /v1/create", OPERATOR_TOKEN, volume)); i++) await sleep(200);
  for (const [name, gather] of Object.entries(crowds)) {
    held.splice(0).forEach((each) => each.destroy());
    await sleep(500);
    await gather();
    const start = performance.now();
    const granted = (await Promise.all(times(50, () => ask("POST /v1/promote", WEST_TOKEN, CLAIM)))).filter(Boolean);
    const ms = Math.round(performance.now() - start);
    console.log(`${name}: ${granted.length} of 50 in ${ms} ms; probe ${await ask("GET /healthz", "none")}`);
  }
  await cancelled();
  process.exit();
}
main();
