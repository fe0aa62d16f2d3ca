// A promote comes between a refusal and its repeat. Only a node of 0.6.0 may then show an old record.
import assert from "node:assert/strict";
import { test } from "node:test";
import { findings } from "./judge.js";

const WENT_BACK = ["an epoch went back"];

function answer(op, outcome, epoch, startUs) {
  const record = { epoch, primary: "s1", secondary: "" };
  return { request: { op, volume: "v" }, outcome, record, startUs, endUs: startUs + 1, attempts: 1 };
}

function judge({ firstByOld, repeatByOld, repeatShows }) {
  const repeat = { ...answer("put", "refused", repeatShows, 20), byOldNode: repeatByOld };
  const rows = [{ ...answer("put", "refused", 1, 0), byOldNode: firstByOld, repeat }, answer("read", "ok", 3, 10)];
  return [...findings(rows)].map(([what]) => what);
}

test("a new node must show the current record, though old ones run beside it", () => {
  assert.deepEqual(judge({ firstByOld: true, repeatByOld: false, repeatShows: 3 }), []);
  assert.deepEqual(judge({ firstByOld: true, repeatByOld: false, repeatShows: 1 }), WENT_BACK);
});

test("an old node may show the receipt's record, and no other old one", () => {
  assert.deepEqual(judge({ firstByOld: true, repeatByOld: true, repeatShows: 1 }), []);
  assert.deepEqual(judge({ firstByOld: true, repeatByOld: true, repeatShows: 2 }), WENT_BACK);
});
