// Asks this node for its view of the cluster, for as long as the page is in sight.
import { byId, el } from "./dom.js";
import { showFigures } from "./figures.js";
import { showFleet } from "./fleet.js";
import { explanation } from "./volume.js";

const REFRESH_MS = 2_000;

/** Longer than a survey in which every step times out. */
const PATIENCE_MS = 20_000;

async function get(path) {
  const token = sessionStorage.getItem("token");
  const headers = token === null ? {} : { Authorization: `Bearer ${token}` };
  const response = await fetch(path, { headers, signal: AbortSignal.timeout(PATIENCE_MS) });
  byId("sign-in").hidden = response.status !== 401;
  const body = await response.json();
  if (!response.ok) throw new Error(body.message);
  return body;
}

async function refresh() {
  try {
    const report = await get("v1/status");
    showFigures(report);
    showFleet(report.nodes);
    byId("vantage").textContent = `As seen from ${report.seen_from} at ${new Date().toLocaleTimeString("en-GB")}`;
    byId("report").hidden = false;
    byId("outage").hidden = true;
  } catch (failure) {
    const stale = byId("report").hidden ? "" : " What is shown is out of date. Any other node serves this page too.";
    byId("outage").textContent = `This node gives no status: ${failure.message}.${stale}`;
    byId("outage").hidden = false;
  }
  document.body.classList.toggle("stale", !byId("outage").hidden);
}

let latestLookUp = 0;

byId("look-up").onsubmit = async (event) => {
  event.preventDefault();
  const lookUp = ++latestLookUp;
  byId("explanation").replaceChildren(el("p", "Asking its members…"));
  const result = await get(`v1/explain?volume=${encodeURIComponent(byId("volume").value)}`)
    .then(explanation, (failure) => [el("div.notice.warn", failure.message)]);
  if (lookUp === latestLookUp) byId("explanation").replaceChildren(...result);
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

for (;;) {
  if (!document.hidden) await refresh();
  await new Promise((resolve) => setTimeout(resolve, REFRESH_MS));
}
