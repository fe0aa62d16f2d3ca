// Checks that share nothing with `tidepool verify`. Each yields a sentence and the rows that show it.
import { isDeepStrictEqual } from "node:util";

export const answered = ({ outcome }) => outcome === "ok" || outcome === "refused";

export function* findings(rows) {
  for (const volume of new Set(rows.map((row) => row.request.volume))) {
    const answers = rows.filter((row) => row.request.volume === volume && answered(row) && row.record);
    const shown = [...answers, ...answers.flatMap(repeatedRefusal)];
    yield* oneRecordForEachEpoch(shown);
    yield* epochsNeverGoBack(shown);
    yield* grantsAreForTheCurrentEpoch(answers);
    yield* eachValueIsSwappedOnce(answers);
    yield* repeatsEndAsTheirFirstTries(answers);
    yield* transactionsAreWhole(answers);
    yield* eachCreationHasANewEpoch(answers);
    yield* onlyADeletedVolumeIsMissing(rows.filter((row) => row.request.volume === volume));
  }
}

/** The repeat of a refusal shows the current record. */
const repeatedRefusal = ({ repeat }) => (repeat?.outcome === "refused" && repeat.record ? [repeat] : []);

function* oneRecordForEachEpoch(answers) {
  const first = new Map();
  for (const row of answers) {
    if (!first.has(row.record.epoch)) first.set(row.record.epoch, row);
    const other = first.get(row.record.epoch);
    if (!isDeepStrictEqual(other.record, row.record)) yield ["two records for one epoch", other, row];
  }
}

function* epochsNeverGoBack(answers) {
  const byEnd = answers.toSorted((a, b) => a.endUs - b.endUs);
  let highest;
  let ended = 0;
  for (const row of answers.toSorted((a, b) => a.startUs - b.startUs)) {
    for (; byEnd[ended].endUs < row.startUs; ended++) {
      if (!highest || byEnd[ended].record.epoch > highest.record.epoch) highest = byEnd[ended];
    }
    if (highest && row.record.epoch < highest.record.epoch) yield ["an epoch went back", highest, row];
  }
}

function* grantsAreForTheCurrentEpoch(answers) {
  for (const row of answers.filter(({ outcome, request }) => outcome === "ok" && request.server)) {
    const { op, server, epoch } = row.request;
    const step = op === "promote" || op === "attach" ? 1 : 0;
    if (row.record.primary !== server || row.record.epoch !== epoch + step) yield ["a stale claim was granted", row];
  }
}

/** No value is written twice, so only one compare-and-set can ever find it. */
function* eachValueIsSwappedOnce(answers) {
  const swapped = new Map();
  for (const row of answers.filter(({ outcome, request }) => outcome === "ok" && request.op === "cas")) {
    const found = `${row.request.key}=${row.request.expected}`;
    if (swapped.has(found)) yield ["two swaps found the same value", swapped.get(found), row];
    swapped.set(found, row);
  }
}

function* repeatsEndAsTheirFirstTries(answers) {
  for (const row of answers.filter(({ repeat }) => repeat && answered(repeat))) {
    const { outcome, record } = row.repeat;
    if (outcome !== row.outcome || !record || (outcome === "ok" && !isDeepStrictEqual(record, row.record))) {
      yield ["a repeat with the same key got another answer", row];
    }
  }
}

function* transactionsAreWhole(answers) {
  for (const row of answers.filter(({ request }) => request.twin)) {
    if (row.value !== row.twinValue) yield ["half of a transaction was seen", row];
    if (row.request.op === "cas" && (row.outcome === "ok") !== (row.value === row.request.expected)) {
      yield ["a transaction's outcome does not follow from what it read", row];
    }
  }
}

function* eachCreationHasANewEpoch(answers) {
  for (const row of answers.filter(({ outcome, request }) => outcome === "ok" && request.op === "create")) {
    const earlier = answers.find(({ endUs, record }) => endUs < row.startUs && record.epoch >= row.record.epoch);
    if (earlier) yield ["a name was created again in an epoch that it had had", earlier, row];
  }
}

function* onlyADeletedVolumeIsMissing(rows) {
  if (rows.some(({ request }) => request.op === "delete")) return;
  for (const row of rows.filter(({ reason }) => reason === "no_such_volume"))
    yield ["a volume was said not to exist", row];
}
