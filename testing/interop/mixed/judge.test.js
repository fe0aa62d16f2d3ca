// What the judge allows to programs of 0.6.0, and to no others.
import assert from "node:assert/strict";
import { test } from "node:test";
import { findings, overtakenPromote } from "./judge.js";

const WENT_BACK = ["an epoch went back"];

function answer(op, outcome, epoch, startUs) {
  const record = { epoch, primary: "s1", secondary: "" };
  return { request: { op, volume: "v" }, outcome, record, startUs, endUs: startUs + 1, attempts: 1 };
}

/** A promote comes between a refusal and its repeat. */
function judge({ repeatShows }) {
  const repeat = answer("put", "refused", repeatShows, 20);
  const rows = [{ ...answer("put", "refused", 1, 0), repeat }, answer("read", "ok", 3, 10)];
  return [...findings(rows)].map(([what]) => what);
}

test("the repeat of a refusal must show the current record", () => {
  assert.deepEqual(judge({ repeatShows: 3 }), []);
  assert.deepEqual(judge({ repeatShows: 1 }), WENT_BACK);
});

test("a promote may be forgotten only at once, and if its server's takeover was seen and then overtaken", () => {
  const request = { op: "promote", volume: "v", server: "s2", epoch: 1 };
  const seen = (epoch, primary, secondary = "") => ({ request, startUs: 0, record: { epoch, primary, secondary } });
  function excused(ofPromote, ...others) {
    const promote = { request, outcome: "unknown", reason: "forgotten", startUs: 10, endUs: 30, ...ofPromote };
    return overtakenPromote(promote, [promote, ...others]);
  }
  const [takeover, later] = [seen(2, "s2"), seen(3, "s2", "s1")];
  assert(excused({}, takeover, later));
  assert(!excused({}, takeover));
  assert(!excused({}, later));
  assert(!excused({}, seen(2, "s1"), later));
  assert(!excused({}, takeover, { ...later, startUs: 40 }));
  assert(!excused({}, takeover, { ...later, request: { volume: "w" } }));
  assert(!excused({ endUs: 2e6 }, takeover, later));
  assert(!excused({ reason: "no_majority" }, takeover, later));
  assert(!excused({ request: { ...request, op: "attach" } }, takeover, later));
});
