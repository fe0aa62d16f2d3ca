// One volume's explanation.
import { badge, el, table, word } from "./dom.js";

const TONES = { CAN_COMMIT: "good", CANNOT_COMMIT: "bad" };
const place = (site) => (site === null ? "?" : `${site.zone} / ${site.rack}`);

export function explanation(found) {
  const verdict = el(
    `div.notice.${TONES[found.finding] ?? "warn"}`,
    el("b", `${found.volume}: ${word(found.finding)}. `),
    found.why,
    found.command === null ? null : el("pre", found.command),
  );
  if (found.cell === null) return [verdict];
  const known = found.confirmed ? "" : "last known ";
  const facts = [
    `Cell ${found.cell}`,
    ...(found.epoch === null ? [] : [`${known}epoch ${found.epoch}`]),
    ...found.copies.map((copy) => `${known}${copy.role} ${copy.server} in ${place(copy.site)}`),
  ];
  const members = found.members.map((member) => [
    member.node,
    badge(member.presence),
    member.detail,
    place(member.site),
    member.machine ?? "?",
  ]);
  return [verdict, el("p", facts.join(" · ")), table(["Member", "State", "Detail", "Zone / rack", "Machine"], members)];
}
