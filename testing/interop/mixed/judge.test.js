// Planted histories for the judge.
import assert from "node:assert/strict";
import { test } from "node:test";
import { findings } from "./judge.js";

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
