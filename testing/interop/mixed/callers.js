// One try of a request through each interface. All give { outcome, reason, record, value, twinValue }.
// Agents and Java clients also name themselves, as `caller`.
import { spawn } from "node:child_process";
import { randomUUID } from "node:crypto";
import { once } from "node:events";
import { request as httpRequest } from "node:http";
import { json } from "node:stream/consumers";
import { createInterface } from "node:readline";
import grpc from "@grpc/grpc-js";
import protoLoader from "@grpc/proto-loader";
import { root } from "./cluster.js";

const BROKEN = { outcome: "unknown", reason: "no reply" };

export const newRequestKey = () => `${(Date.now() / 1000).toFixed(3)}-${randomUUID()}`;

const normal = ({ outcome, reason, record, values }) => ({
  outcome: outcome.toLowerCase(),
  reason,
  record: record && { epoch: record.epoch, primary: record.primary, secondary: record.secondary ?? "" },
  value: String(values?.[0] ?? ""),
  twinValue: String(values?.[1] ?? ""),
});

/** A `get` or `cas` with a twin becomes a transaction that reads both keys, and writes both alike. */
function onTheWire({ twin, ...request }, bytes) {
  for (const name of ["key", "expected", "value"]) {
    if (name in request) request[name] = bytes(request[name]);
  }
  if (!twin) return request;
  const { op, volume, key, expected, value } = request;
  const reads = [key, bytes(twin)];
  const swap = { expect: [{ key, value: expected }], writes: reads.map((key) => ({ key, value })) };
  return { op: "transact", volume, reads, ...(op === "cas" && swap) };
}

export function httpCaller(address, authorization) {
  return async (request, requestKey, waitMs) => {
    const { op, ...fields } = onTheWire(request, String);
    const headers = {
      authorization,
      "content-type": "application/json",
      ...(requestKey && { "idempotency-key": requestKey }),
    };
    const options = { method: "POST", headers, body: JSON.stringify(fields), signal: AbortSignal.timeout(waitMs) };
    return fetch(`http://${address}/v1/${op}`, options)
      .then((response) => response.json())
      .then(normal, () => BROKEN);
  };
}

/** An agent retries by itself, so a request is sent once. */
export function agentCaller(checkout, server, credential, folder) {
  const args = ["agent", "--server", server, "--data", folder, "--cluster", credential, "--no-rehearsal"];
  const agent = spawn(`${checkout}/tidepool`, args, { stdio: ["ignore", "ignore", "inherit"] });
  return endable(agent, `the agent of ${server}`, (request) => {
    const { op, ...fields } = onTheWire(request, String);
    // A promote alone needs no key.
    const headers = {
      "content-type": "application/json",
      ...(op !== "promote" && { "idempotency-key": newRequestKey() }),
    };
    const options = { socketPath: `${folder}/agent.sock`, path: `/v1/${op}`, method: "POST", headers };
    return new Promise((resolve, reject) =>
      httpRequest(options, resolve).on("error", reject).end(JSON.stringify(fields)),
    )
      .then(json)
      .then(normal, () => BROKEN)
      .then((reply) => ({ ...reply, caller: { checkout, name: server } }));
  });
}

/** The caller's process ends with this one, or by the caller's `end`, and never by itself. */
function endable(child, name, call) {
  const kill = () => child.kill();
  const complain = (code) => {
    throw new Error(`${name} ended with ${code}`);
  };
  process.on("exit", kill);
  child.on("exit", complain);
  async function end() {
    process.off("exit", kill);
    child.off("exit", complain).kill();
    await once(child, "exit");
  }
  return Object.assign(call, { end });
}

/** A caller whose process `moveTo` replaces with another checkout's, between two requests. `start` makes one that answers. */
export async function replaceable(start, checkout) {
  let current = Promise.resolve(await start(checkout));
  const underWay = new Set();
  function call(request) {
    const reply = current.then((caller) => caller(request));
    underWay.add(reply);
    return reply.finally(() => underWay.delete(reply));
  }
  function moveTo(next) {
    current = Promise.all([current, ...underWay]).then(async ([last]) => {
      await last.end();
      return start(next);
    });
    return current;
  }
  return Object.assign(call, { moveTo });
}

const definition = protoLoader.loadSync(`${root}server/src/main/protobuf/tidepool.proto`, {
  longs: Number,
  enums: String,
  defaults: true,
});
const { Tidepool } = grpc.loadPackageDefinition(definition).tidepool.v1;

export function grpcCaller(address, authorization) {
  const client = new Tidepool(address, grpc.credentials.createInsecure(), { "grpc.max_reconnect_backoff_ms": 1000 });
  return (request, requestKey, waitMs) => {
    const { op, ...fields } = onTheWire(request, Buffer.from);
    const metadata = new grpc.Metadata();
    metadata.set("authorization", authorization);
    if (requestKey) metadata.set("idempotency-key", requestKey);
    return new Promise((resolve) =>
      client[op](fields, metadata, { deadline: Date.now() + waitMs }, (error, reply) =>
        resolve(error ? fromTrailers(error.metadata) : normal(reply)),
      ),
    );
  };
}

function fromTrailers(trailers) {
  const [reply] = trailers.get("tidepool-reply-bin");
  if (reply) return normal(Tidepool.service.Read.responseDeserialize(reply));
  const [outcome] = trailers.get("tidepool-outcome");
  return outcome ? { outcome, reason: trailers.get("tidepool-reason")[0] } : BROKEN;
}

/** The Java client retries by itself, so it takes no request key. */
export function javaCaller(checkout) {
  const args = ["-Xmx256m", "-cp", `${checkout}/cli/target/tidepool.jar`, `${root}testing/interop/mixed/Bridge.java`];
  const bridge = spawn("java", [...args, process.env.TIDEPOOL_CLUSTER], { stdio: ["pipe", "pipe", "inherit"] });
  const caller = { checkout, name: `java ${bridge.pid}` };
  const waiting = new Map();
  let nextId = 0;
  createInterface(bridge.stdout).on("line", (line) => {
    const [id, outcome, reason, epoch, primary, secondary, value = "", twinValue = ""] = line.split(",");
    const record = epoch && { epoch: Number(epoch), primary, secondary };
    waiting.get(id)({ outcome, reason: reason.toLowerCase(), record, value, twinValue, caller });
    waiting.delete(id);
  });
  const call = ({ op, volume, server, primary, epoch, key, expected, value, secondary, twin }) =>
    new Promise((resolve) => {
      const id = String(nextId++);
      waiting.set(id, resolve);
      bridge.stdin.write(
        `${[id, op, volume, server ?? primary, epoch ?? 0, key, expected, value ?? secondary, twin]}\n`,
      );
    });
  return endable(bridge, "the Java client's process", call);
}
