// The last burst of failovers over time, and how soon its volumes had two copies again.
import { clockTime, count, el, fill, number } from "./dom.js";

const TICK_EVERY = 10;

/** A sample's first failover need not be the storm's. */
const SAMPLE_LAG_MS = 5_000;

const offset = (ms) =>
  ms >= 10_000 ? `${Math.round(ms / 1_000)} s` : ms >= 1_000 ? `${(ms / 1_000).toFixed(1)} s` : `${ms} ms`;

function chart(title, tone, { step_ms: stepMs, counts }, noun) {
  const tallest = Math.max(...counts);
  const columns = counts.map((value, step) => {
    const tick = step % TICK_EVERY === TICK_EVERY / 2 ? offset(step * stepMs) : "";
    const column = el("span.column", fill(tone, value, tallest, "height"), el("span.tick", tick));
    column.title = `${offset(step * stepMs)}: ${count(value, noun)}`;
    return column;
  });
  return el("div", el("h3", title, el("small", `at most ${number(tallest)}`)), el("div.histogram.fine", ...columns));
}

export function storm({ start_ms: startMs, one_in: oneIn, complete, failovers, one_copy: oneCopy }) {
  if (failovers.counts.length === 0) return [el("p", "The nodes that answer know of no failover in the last hour.")];
  const total = failovers.counts.reduce((sum, each) => sum + each);
  return [
    el(
      "div.figures",
      chart(`Failovers in each ${offset(failovers.step_ms)}`, "poor", failovers, "failover"),
      chart("Of their volumes, with one copy", "warn", oneCopy, "volume"),
    ),
    el(
      "p",
      `${oneIn > 1 ? "About " : ""}${count(total, "failover")} from ${clockTime(startMs)} on. `,
      `Still with one copy: ${number(oneCopy.counts.at(-1))}. `,
      complete ? null : "Some may be missing. ",
      el("code", `tidepool history --since ${new Date(startMs - SAMPLE_LAG_MS).toISOString()}`),
      " lists them.",
    ),
  ];
}
