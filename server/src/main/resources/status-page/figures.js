// The verdict, the notices, and the three cards of figures.
import { byId, count, draw, el, fill, number, prose, word } from "./dom.js";

export function showFigures(report) {
  showVerdict(report);
  draw("notices", [report.advice, report.cannot_see], notices);
  draw("slack", report.cells, slack);
  draw("repair", [report.repair, report.cells.total], repair);
  draw("waits", report.failovers, waits);
  byId("repair-state").textContent = report.repair.stopped ? "stopped by an operator" : word(report.repair.state);
  byId("waits-window").textContent = `last ${report.failovers.minutes} minutes`;
}

function showVerdict({ healthy, headline, advice, cells, nodes, upgrade }) {
  const tone =
    advice.some(({ level }) => level === "URGENT") || cells.without_quorum > 0
      ? "bad"
      : healthy && advice.length === 0
        ? "good"
        : "warn";
  const answering = nodes.filter((node) => node.seats !== null).length;
  byId("verdict").className = tone;
  draw("headline", headline, (text) => [text]);
  draw(
    "summary",
    `${number(answering)} of ${count(nodes.length, "node")} answer · ${count(cells.volumes, "volume")} · version ${Object.keys(upgrade.releases).join(" and ")}`,
    (text) => [text],
  );
  document.title = `${headline} · Tidepool`;
}

function notices([advice, cannotSee]) {
  return [
    ...advice.map(({ level, title, text, command }) =>
      el(
        `div.notice.${level === "URGENT" ? "bad" : "warn"}`,
        el("b", `${title} `),
        ...prose(text),
        command === null ? null : el("pre", command),
      ),
    ),
    cannotSee.length === 0 ? null : el("div.notice.warn", el("b", "Out of sight. "), cannotSee.join(" ")),
  ];
}

function slack(cells) {
  const rows = [
    ["3 more", "good", cells.can_lose[3]],
    ["2 more", "fair", cells.can_lose[2]],
    ["1 more", "warn", cells.can_lose[1]],
    ["no more", "poor", cells.can_lose[0]],
    ["no quorum", "bad", cells.without_quorum],
  ];
  return rows.map(([label, tone, value]) =>
    el(
      "div.row",
      el("span", label),
      el("span.track", fill(tone, value, cells.total)),
      el(value ? "b" : "span.nil", number(value)),
    ),
  );
}

const stat = (value, label) => el("div.stat", el("b", value), el("span", label));

function repair([progress, total]) {
  const whole = total - progress.cells_short;
  return [
    el(
      "div.stats",
      stat(number(progress.cells_short), "cells short"),
      stat(number(progress.queued), "cells queued"),
      stat(number(progress.swapped), "swaps done"),
    ),
    el("span.track", fill("good", whole, total)),
    el("p", `${number(whole)} of ${count(total, "cell")} have all 7 members.`),
  ];
}

const duration = (us) => (us >= 1e6 ? `${us / 1e6} s` : `${us / 1e3} ms`);

function waits(failovers) {
  if (failovers.answered + failovers.unanswered === 0) {
    return [el("p", "No failovers. Storage servers report their waits within 10 seconds.")];
  }
  const bounds = failovers.bounds_us;
  const atMost = (us) => (us === null ? `> ${duration(bounds.at(-1))}` : `≤ ${duration(us)}`);
  const percentile = (us) => (failovers.answered === 0 ? "–" : atMost(us));
  const tallest = Math.max(...failovers.counts);
  const columns = failovers.counts.map((promotes, bucket) => {
    const bound = bounds[bucket] ?? null;
    const column = el(
      "span.column",
      fill("good", promotes, tallest, "height"),
      el("span.tick", bucket % 3 === 2 ? duration(bound ?? bounds.at(-1)) + (bound ? "" : "+") : ""),
    );
    column.title = `${atMost(bound)}: ${count(promotes, "promote")}`;
    return column;
  });
  return [
    el(
      "div.stats",
      stat(number(failovers.answered), "answered"),
      stat(number(failovers.unanswered), "unanswered"),
      stat(percentile(failovers.p50_at_most_us), "median"),
      stat(percentile(failovers.p99_at_most_us), "p99"),
    ),
    el("div.histogram", ...columns),
  ];
}
