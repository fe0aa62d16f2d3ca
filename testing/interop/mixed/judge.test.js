// What the judge allows to programs of 0.6.0, and to no others.
import assert from "node:assert/strict";
import { test } from "node:test";
import { findings, givenUpByOldCaller } from "./judge.js";

const WENT_BACK = ["an epoch went back"];

function answer(op, outcome, epoch, startUs) {
  const record = { epoch, primary: "s1", secondary: "" };
  return { request: { op, volume: "v" }, outcome, record, startUs, endUs: startUs + 1, attempts: 1 };
}

/** A promote comes between a refusal and its repeat. */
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

test("only an old caller may give up an attach, at once, and for an answered promote of its own", () => {
  const caller = { checkout: "old", name: "s1" };
  function excused(ofAttach, ofPromote) {
    const attach = { ...answer("attach", "unknown", 1, 10), endUs: 30, reason: "no_majority", caller, ...ofAttach };
    const promote = { ...answer("promote", "ok", 2, 20), endUs: 40, caller, ...ofPromote };
    return givenUpByOldCaller(attach, [attach, promote], "old");
  }
  const byNew = { caller: { ...caller, checkout: "new" } };
  assert(excused({}, {}));
  assert(!excused(byNew, byNew));
  assert(!excused({ endUs: 2e6 }, {}));
  assert(!excused({ reason: "forgotten" }, {}));
  assert(!excused({ request: { op: "put", volume: "v" } }, {}));
  assert(!excused({}, { caller: { ...caller, name: "s2" } }));
  assert(!excused({}, { request: { op: "promote", volume: "w" } }));
  assert(!excused({}, { request: { op: "put", volume: "v" } }));
  assert(!excused({}, { outcome: "unknown" }));
  assert(!excused({}, { startUs: 35 }));
  assert(!excused({}, { startUs: 0, endUs: 5 }));
});
