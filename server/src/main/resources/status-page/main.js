// Asks this node for its view of the cluster, and of the volume that was looked up.
import { byId, draw, el } from "./dom.js";
import { showFigures } from "./figures.js";
import { showFleet } from "./fleet.js";
import { explanation } from "./volume.js";

const REFRESH_MS = 2_000;

/** Only the title of a hidden tab is seen. */
const HIDDEN_REFRESH_MS = 30_000;

/** A survey waits 2 s for silent nodes. One that takes much longer may never end. */
const OVERDUE_MS = 6_000;

/** Longer than a survey in which every step times out. */
const PATIENCE_MS = 20_000;

/** Fails only with words that are meant for the reader. */
async function get(path) {
  const token = sessionStorage.getItem("token");
  const headers = token === null ? {} : { Authorization: `Bearer ${token}` };
  const response = await fetch(path, { headers, signal: AbortSignal.timeout(PATIENCE_MS) }).catch((failure) => {
    throw new Error(failure.name === "TimeoutError" ? "it has not answered for 20 seconds" : "it cannot be reached");
  });
  byId("sign-in").hidden = response.status !== 401 && response.status !== 403;
  const body = await response.json().catch(() => null);
  if (response.ok && body !== null) return body;
  throw new Error(body?.message ?? `its answer, with HTTP status ${response.status}, cannot be read`);
}

function showOutage(cause) {
  const stale = byId("report").hidden ? "" : " What is shown is out of date. Any other node serves this page too.";
  draw("outage", `This node gives no status: ${cause}.${stale}`, (text) => [text]);
  draw("headline", "No current status", (text) => [text]);
  document.title = "No current status · Tidepool";
  byId("verdict").className = "bad";
  byId("outage").hidden = false;
  document.body.classList.add("stale");
}

async function refresh() {
  const overdue = setTimeout(() => byId("outage").hidden && showOutage("its answer is overdue"), OVERDUE_MS);
  const report = await get("v1/status").catch((failure) => showOutage(failure.message));
  clearTimeout(overdue);
  if (report === undefined) return;
  showFigures(report);
  showFleet(report.nodes);
  byId("vantage").textContent = `As seen from ${report.seen_from} at ${new Date().toLocaleTimeString("en-GB")}`;
  byId("report").hidden = false;
  byId("outage").hidden = true;
  document.body.classList.remove("stale");
}

let volume = null;
let latestLookUp = 0;

async function lookUp() {
  if (volume === null || document.hidden) return;
  const own = ++latestLookUp;
  const found = await get(`v1/explain?volume=${encodeURIComponent(volume)}`).catch((failure) => failure.message);
  if (own !== latestLookUp) return;
  draw("explanation", found, typeof found === "string" ? (cause) => [el("div.notice.warn", `The look-up failed: ${cause}.`)] : explanation);
}

byId("look-up").onsubmit = (event) => {
  event.preventDefault();
  volume = byId("volume").value;
  draw("explanation", null, () => [el("p", "Asking its members…")]);
  lookUp();
};

byId("sign-in").onsubmit = (event) => {
  event.preventDefault();
  sessionStorage.setItem("token", encodeURI(byId("token").value.trim()));
  byId("token").value = "";
  refresh();
};

// A link may bring the token in its fragment, which no request carries. It is taken out of the address bar at once.
function takeLinkedToken() {
  const token = new URLSearchParams(location.hash.slice(1)).get("token");
  if (token === null) return;
  sessionStorage.setItem("token", encodeURI(token));
  history.replaceState(null, "", location.pathname);
}

addEventListener("hashchange", takeLinkedToken);
takeLinkedToken();

async function repeat(task) {
  for (;;) {
    await task();
    await new Promise((resolve) => {
      setTimeout(resolve, document.hidden ? HIDDEN_REFRESH_MS : REFRESH_MS);
      document.addEventListener("visibilitychange", resolve, { signal: AbortSignal.timeout(HIDDEN_REFRESH_MS) });
    });
  }
}

repeat(refresh);
repeat(lookUp);
