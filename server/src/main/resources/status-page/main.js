// Asks this node for its view of the cluster, and of the volume that was looked up.
import { get, TokenNeeded, useToken } from "./api.js";
import { byId, clockTime, draw, el, field } from "./dom.js";
import { showFigures } from "./figures.js";
import { showFleet } from "./fleet.js";
import { poller } from "./poll.js";
import { storm } from "./storm.js";
import { explanation } from "./volume.js";

/** A survey waits 2 s for silent nodes. One that takes much longer may never end. */
const OVERDUE_MS = 6_000;

const PROBE_PATIENCE_MS = 2_000;

/** Two surveys that wait for silent nodes, and the pauses around them. A hidden tab asks less often. */
const currentForMs = () => (document.hidden ? 120_000 : 15_000);

/** When the survey on show began, by this browser's clock. */
let surveyedAt = null;

const isTooOld = () => Date.now() - surveyedAt > currentForMs();

function withdraw(tone, cause) {
  const shown = surveyedAt === null ? "" : ` What is shown is out of date: it is from ${clockTime(surveyedAt)}.`;
  draw("outage", cause + shown, (text) => [text]);
  byId("outage").className = `notice ${tone}`;
  byId("outage").hidden = false;
  draw("headline", "No current status", (text) => [text]);
  document.title = "No current status · Tidepool";
  byId("verdict").className = tone;
  document.body.classList.add("stale");
}

/** A survey also fails or drags when other nodes die, so this node is blamed only if its own probe fails. */
const ownFault = () =>
  get("healthz", PROBE_PATIENCE_MS).then(
    () => null,
    (failure) => failure.message,
  );

function showOutage(fault, otherwise) {
  if (fault === null) withdraw("warn", otherwise);
  else withdraw("bad", `This node gives no status: ${fault}. Any other node serves this page too.`);
}

async function askStatus() {
  const answer = get("v1/status").catch((failure) => failure);
  const after = (ms) => new Promise((resolve) => setTimeout(resolve, ms, null));
  if ((await Promise.race([answer, after(OVERDUE_MS)])) === null) {
    const fault = await Promise.race([ownFault(), answer.then(() => undefined)]);
    if (fault !== undefined) showOutage(fault, "This node is up, but its survey is waiting for others.");
  }
  const result = await answer;
  return result instanceof Error && !(result instanceof TokenNeeded)
    ? { failure: result.message, fault: await ownFault() }
    : result;
}

function showStatus(answer) {
  byId("sign-in").hidden = !(answer instanceof TokenNeeded);
  if (answer instanceof TokenNeeded) {
    byId("vantage").textContent = "";
    if (answer.message === "") byId("outage").hidden = true;
    else withdraw("warn", `The token is not accepted: ${answer.message}.`);
    return false;
  }
  if (answer.body === undefined) {
    showOutage(answer.fault, `This node is up, but the survey failed: ${answer.failure}.`);
    return true;
  }
  surveyedAt = Date.now() - answer.ageMs;
  showFigures(answer.body);
  showFleet(answer.body.nodes);
  byId("vantage").textContent = `As seen from ${answer.body.seen_from} at ${clockTime(surveyedAt)}`;
  byId("report").hidden = false;
  byId("outage").hidden = true;
  document.body.classList.remove("stale");
  checkAge();
  return true;
}

/** This also catches a tab that was frozen, and a laptop that slept. */
function checkAge() {
  if (surveyedAt !== null && byId("outage").hidden && isTooOld()) withdraw("warn", "Waiting for a new survey.");
}

const pollStatus = poller(askStatus, showStatus);

const pollStorm = poller(
  () => get("v1/storm"),
  (answer) => {
    if (answer instanceof Error) draw("storm", null, () => [el("p", "There is no picture just now.")]);
    else draw("storm", answer.body, storm);
    return !(answer instanceof TokenNeeded);
  },
);

let volume = null;

const pollVolume = poller(
  () => get(`v1/explain?volume=${encodeURIComponent(volume)}`),
  (answer) => {
    if (answer instanceof Error)
      draw("explanation", answer.message, (cause) => [el("div.notice.warn", `The look-up failed: ${cause}.`)]);
    else draw("explanation", answer.body, explanation);
    return !(answer instanceof TokenNeeded);
  },
);

byId("look-up").onsubmit = (event) => {
  event.preventDefault();
  volume = field("volume").value;
  draw("explanation", null, () => [el("p", "Asking its members…")]);
  pollVolume();
};

function start() {
  pollStatus();
  pollStorm();
  if (volume !== null) pollVolume();
}

byId("sign-in").onsubmit = (event) => {
  event.preventDefault();
  useToken(field("token").value.trim());
  field("token").value = "";
  start();
};

// A link may bring the token in its fragment, which no request carries. It is taken out of the address bar at once.
function followLink() {
  const token = new URLSearchParams(location.hash.slice(1)).get("token");
  if (token !== null) {
    useToken(token);
    history.replaceState(null, "", location.pathname);
  }
  start();
}

addEventListener("hashchange", followLink);
document.addEventListener("visibilitychange", checkAge);
setInterval(checkAge, 1_000);
followLink();
