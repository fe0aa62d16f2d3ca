// The verdict, the notices, and the three cards of figures.
import { byId, count, draw, el, number, some } from "./dom.js";

export function showFigures(report) {
  showVerdict(report);
  draw("notices", [report.stuck, report.repair.divergent, report.cannot_see, report.upgrade.advice], notices);
  draw("slack", report.cells, slack);
  draw("repair", [report.repair, report.cells.total], repair);
  draw("waits", report.failovers, waits);
  byId("repair-state").textContent = repairState(report.repair, report.cells);
  byId("waits-window").textContent = `last ${report.failovers.minutes} minutes`;
}

function showVerdict({ healthy, cells, stuck, nodes, upgrade }) {
  const lost = stuck.need_recovery > 0 ? `, ${number(stuck.need_recovery)} lost` : "";
  const [tone, headline] =
    cells.without_quorum > 0 ? ["bad", `${count(cells.without_quorum, "cell")} cannot commit${lost}`]
    : healthy ? ["good", "All is well"]
    : ["warn", "Degraded, but every cell in sight can commit"];
  const answering = nodes.filter((node) => node.seats !== null).length;
  byId("verdict").className = tone;
  draw("headline", headline, (text) => [text]);
  draw("summary", `${number(answering)} of ${count(nodes.length, "node")} answer · ${count(cells.volumes, "volume")} · version ${Object.keys(upgrade.releases).join(" and ")}`, (text) => [text]);
  document.title = `${headline} · Tidepool`;
}

function notices([stuck, divergent, cannotSee, upgradeAdvice]) {
  const notice = (when, tone, title, ...body) => (when ? el(`div.notice.${tone}`, el("b", `${title} `), ...body) : null);
  return [
    notice(divergent > 0, "bad", "Replicas disagree.", "That is a bug. The nodes’ logs name the cells."),
    notice(stuck.awaited_nodes.length > 0, "bad", "Cells without a quorum wait for", `${some(stuck.awaited_nodes)}.`),
    notice(stuck.command, "bad", `Too many members have rebooted in ${count(stuck.need_vouch, "cell")}.`,
      "If those nodes’ disks were not restored or copied, this frees them:", el("pre", stuck.command)),
    notice(stuck.need_recovery > 0, "bad", `Fewer than 4 seats are left of ${count(stuck.need_recovery, "cell")}.`,
      "Only a recovery, which may lose data, helps there. This lists them, and changes nothing:", el("pre", stuck.recover_command)),
    notice(stuck.examples.length > 0, "bad", "Among the volumes that cannot commit:", `${some(stuck.examples)}.`),
    notice(upgradeAdvice.length > 0, "warn", "Upgrade.", upgradeAdvice.join(" ")),
    notice(cannotSee.length > 0, "warn", "Out of sight.", cannotSee.join(" ")),
  ];
}

/** A share too small to see still gets a sliver: one cell in a million without a quorum matters. */
function fill(tone, part, whole, dimension = "width") {
  const element = el(`span.fill.${tone}`);
  element.style[dimension] = part === 0 ? "0" : `max(3px, ${(100 * part) / whole}%)`;
  return element;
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
    el("div.row", el("span", label), el("span.track", fill(tone, value, cells.total)), el(value ? "b" : "span.nil", number(value))));
}

function repairState(progress, cells) {
  if (progress.stopped) return "stopped by an operator";
  if (progress.cells_short === 0) return "nothing to mend";
  if (progress.cells_short === cells.without_quorum) return "needs a quorum";
  if (progress.held_racks.length > 0) return "holding back";
  return progress.queued > 0 ? "under way" : "waiting";
}

const stat = (value, label) => el("div.stat", el("b", value), el("span", label));

function repair([progress, total]) {
  const whole = total - progress.cells_short;
  return [
    el("div.stats", stat(number(progress.cells_short), "cells short"), stat(number(progress.queued), "cells queued"),
      stat(number(progress.swapped), "swaps done")),
    el("span.track", fill("good", whole, total)),
    el("p", `${number(whole)} of ${count(total, "cell")} have all 7 members.`),
    progress.held_racks.length > 0 ? el("p", `Waiting for silent nodes in ${some(progress.held_racks)} to come back.`) : null,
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
    const column = el("span.column", fill("good", promotes, tallest, "height"), el("span.tick", bucket % 3 === 2 ? duration(bound ?? bounds.at(-1)) + (bound ? "" : "+") : ""));
    column.title = `${atMost(bound)}: ${count(promotes, "promote")}`;
    return column;
  });
  return [
    el("div.stats", stat(number(failovers.answered), "answered"), stat(number(failovers.unanswered), "unanswered"),
      stat(percentile(failovers.p50_at_most_us), "median"), stat(percentile(failovers.p99_at_most_us), "p99")),
    el("div.histogram", ...columns),
  ];
}
