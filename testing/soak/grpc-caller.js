// @ts-check
// Makes a gRPC call for each line of JSON, and prints its reply as the HTTP API would. The argument is the .proto file.
import { createInterface } from "node:readline";
import grpc from "@grpc/grpc-js";
import protoLoader from "@grpc/proto-loader";

const definition = protoLoader.loadSync(process.argv[2], { longs: Number, enums: String, keepCase: true });
const { Tidepool } = /** @type {any} */ (grpc.loadPackageDefinition(definition)).tidepool.v1;
const BYTES = new Set(["key", "value", "expected"]);
/** @type {Map<string, any>} */
const channels = new Map();

/** @param {string} name @param {any} value */
function asBytes(name, value) {
  if (name === "reads") return value.map((/** @type {string} */ key) => Buffer.from(key));
  return BYTES.has(name) ? Buffer.from(value) : value;
}

/** @param {any} reply */
const plain = (reply) => ({
  ...reply,
  outcome: reply.outcome?.toLowerCase() ?? "unknown",
  values: reply.values?.map(String),
});

/** @param {grpc.ServiceError} error */
function failure(error) {
  const [whole] = error.metadata.get("tidepool-reply-bin");
  if (whole) return plain(Tidepool.service.Read.responseDeserialize(whole));
  return {
    outcome: error.metadata.get("tidepool-outcome")[0] ?? "unknown",
    reason: error.metadata.get("tidepool-reason")[0],
  };
}

for await (const line of createInterface({ input: process.stdin })) {
  const { id, target, method, body, headers, seconds } = JSON.parse(line, asBytes);
  if (!channels.has(target)) {
    const options = { "grpc.max_reconnect_backoff_ms": 1000, "grpc.enable_retries": 0, "grpc.enable_http_proxy": 0 };
    channels.set(target, new Tidepool(target, grpc.credentials.createInsecure(), options));
  }
  const metadata = new grpc.Metadata();
  Object.entries(headers).forEach(([name, value]) => metadata.set(name, value));
  channels
    .get(target)
    [method](
      body,
      metadata,
      { deadline: Date.now() + seconds * 1000 },
      (/** @type {any} */ error, /** @type {any} */ reply) =>
        console.log(JSON.stringify({ id, ...(error ? failure(error) : plain(reply)) })),
    );
}
