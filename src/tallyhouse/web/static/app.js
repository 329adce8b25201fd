// Signs in, polls the node once a second while the tab is visible, and follows what the viewer picks.

import { $ } from "./draw.js";
import { rank, showJobs, showNodes, showRound, showTiles, showTimes, showWorkers } from "./panels.js";
import { Trend } from "./trend.js";

const PERIOD_MS = 1000;
const PATIENCE_MS = 4000;

const trend = new Trend();
const pick = { job: null, round: null, shown: "" }; // null follows the worst job, and its latest round
let jobs = [];

async function get(path) {
  const headers = { Authorization: `Bearer ${sessionStorage.token}` };
  const reply = await fetch(path, { headers, signal: AbortSignal.timeout(PATIENCE_MS) });
  const body = await reply.json();
  if (reply.status === 401 || reply.status === 403) signOut(body.message);
  if (!reply.ok) throw new Error(body.message);
  return body;
}

function signOut(why = "") {
  sessionStorage.removeItem("token");
  $("refusal").textContent = why;
  $("where").textContent = "";
  $("login").hidden = false;
  $("board").hidden = $("leave").hidden = $("state").hidden = true;
}

function say(text, kind) {
  Object.assign($("state"), { textContent: text, className: `pill ${kind}`, hidden: !sessionStorage.token });
  $("board").classList.toggle("stale", kind === "short");
}

async function refresh() {
  const overview = await get("v1/overview").catch((error) => say(`no answer from this node: ${error.message}`, "short"));
  if (!overview || !sessionStorage.token) return;
  const { status } = overview;
  jobs = overview.jobs ?? jobs;
  trend.add(overview);
  $("login").hidden = true;
  $("board").hidden = $("leave").hidden = false;
  $("where").textContent = `cluster ${status.cluster}, seen from node ${status.node}`;
  say(...(overview.jobs ? ["live", "serving"] : ["a shard has no leader: jobs are as last seen", "recovering"]));
  showTiles(status, jobs, trend);
  showTimes(trend);
  showWorkers(status.live, trend);
  showNodes(status);
  follow();
}

async function follow() {
  const ranked = rank(jobs, $("filter").value);
  const job = jobs.find((each) => each.name === pick.job) ?? ranked[0];
  const number = pick.round ?? job?.sealed;
  showJobs(ranked, job?.name);
  $("latest").ariaPressed = pick.round === null;
  $("picked").textContent = job?.name ?? "Round";
  if (document.activeElement !== $("number")) $("number").value = number || "";
  const path = number ? `v1/jobs/${encodeURIComponent(job?.name)}/rounds/${number}/explanation?id=${job?.id}` : "";
  if (path && path === pick.shown) return;
  pick.shown = path;
  const round = path && job ? await get(path).catch((error) => error.message) : "No round has sealed yet.";
  if (path !== pick.shown) return;
  if (typeof round === "string") pick.shown = "";
  showRound(round);
}

function choose(job, round) {
  Object.assign(pick, { job, round });
  follow();
}

const step = (by) => choose($("picked").textContent, Math.max(1, Math.round(+$("number").value + by)));
$("earlier").onclick = () => step(-1);
$("later").onclick = () => step(1);
$("number").onchange = () => step(0);
$("latest").onclick = () => choose(pick.job, null);
$("filter").oninput = follow;
// Rows are redrawn each second, which may fall between a press and its click.
$("jobs").onpointerdown = $("jobs").onclick = ({ target }) => target.dataset.job && choose(target.dataset.job, null);
$("leave").onclick = () => signOut();
$("login").onsubmit = (event) => {
  event.preventDefault();
  sessionStorage.token = $("token").value.trim();
  $("token").value = "";
  refresh();
};

if (!sessionStorage.token) signOut();
for (;;) {
  const period = new Promise((done) => setTimeout(done, PERIOD_MS));
  if (sessionStorage.token && !document.hidden) await refresh();
  await period;
}
