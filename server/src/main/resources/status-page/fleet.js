// The fleet: a mark for each node, by zone and rack. A click on a rack lists its nodes.
import { badge, byId, count, draw, el, mark, number, table, word } from "./dom.js";

/** Above this, marks shrink so that the whole fleet still fits about one screen. */
const ROOMY_NODES = 200;

let nodes = [];
let chosenRack = null;

export function showFleet(latest) {
  nodes = latest;
  byId("fleet").classList.toggle("dense", nodes.length > ROOMY_NODES);
  const focused = byId("fleet").querySelector(":focus")?.getAttribute("value");
  draw(
    "fleet",
    nodes.map(({ node, zone, rack, condition, seats }) => ({ node, zone, rack, condition, up: seats !== null })),
    zones,
  );
  rackButtons()
    .find((button) => button.value === focused)
    ?.focus({ preventScroll: true });
  draw(
    "legend",
    groups(nodes, "condition")
      .map(([condition, alike]) => [condition, alike.length])
      .sort()
      .reverse(),
    legend,
  );
  showRack();
}

const rackButtons = () => [...byId("fleet").querySelectorAll("button")];
const groups = (list, field) => [...Map.groupBy(list, (item) => item[field])];
const rackOf = (node) => `${node.zone}/${node.rack}`;
const countUp = (list) => list.filter((node) => node.up).length;

const legend = (tally) =>
  tally.map(([condition, size]) => el("span.badge", mark(condition), `${number(size)} ${word(condition)}`));

function zones(all) {
  return groups(all, "zone").map(([zone, members]) =>
    el(
      "div.zone",
      el("h3", zone, el("small", `${number(countUp(members))} of ${count(members.length, "node")} up`)),
      el("div.racks", ...groups(members, "rack").map(rackButton)),
    ),
  );
}

function rackButton([rack, members]) {
  const marks = members.map((node) =>
    Object.assign(mark(node.condition), { title: `${node.node}: ${word(node.condition)}` }),
  );
  const button = el("button.rack", el("span.name", rack), el("span.marks", ...marks));
  button.classList.toggle(
    "troubled",
    members.some((node) => node.condition !== "UP"),
  );
  button.value = rackOf(members[0]);
  button.ariaLabel = `Rack ${rack}: ${countUp(members)} of ${members.length} up`;
  button.onclick = () => {
    chosenRack = chosenRack === button.value ? null : button.value;
    showRack();
    byId("rack").scrollIntoView({ block: "nearest" });
  };
  return button;
}

const troubles = ({ disk_fault, shortage, disk, twin }) =>
  [disk_fault, shortage, disk && disk !== "TRUSTED" && `disk: ${word(disk)}`, twin && `refused a twin at ${twin}`]
    .filter(Boolean)
    .join("; ");

function showRack() {
  for (const button of rackButtons()) {
    button.ariaPressed = String(button.value === chosenRack);
  }
  draw(
    "rack",
    nodes.filter((node) => rackOf(node) === chosenRack),
    (members) =>
      members.length === 0
        ? []
        : [
            table(
              ["Node", "Condition", "Trouble", "Seats", "Version", "Machine", "Address"],
              members.map((node) => [
                node.node,
                badge(node.condition),
                troubles(node),
                node.seats === null ? "–" : number(node.seats),
                node.version ?? "–",
                node.machine,
                node.address,
              ]),
            ),
          ],
  );
}
