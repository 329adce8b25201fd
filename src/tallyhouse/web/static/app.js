// Signs in, polls the node once a second while the tab is visible, and follows what the viewer picks.

import { $ } from "./draw.js";
import { rank, showJobs, showNodes, showPools, showRound, showTiles, showTimes, showWorkers } from "./panels.js";
import { Trend } from "./trend.js";

const PERIOD_MS = 1000;
const PATIENCE_MS = 4000;

let trend;
let pick; // Null follows the worst job, and its latest round. A round of "short" follows its latest short one.
let jobs; // as last listed
let visit = 0; // rises when the token changes, so that a reply for the last one is dropped

/** The next token may be another team's. */
function forget() {
  visit += 1;
  [trend, jobs] = [new Trend(), null];
  pick = { job: null, round: null, shown: "", drawn: "", id: null, isTyping: false };
  for (const box of [$("where"), ...$("board").querySelectorAll("[id]:not(button)")]) box.replaceChildren();
  for (const input of document.querySelectorAll("input")) input.value = "";
}

async function get(path) {
  const asked = visit;
  const headers = { Authorization: `Bearer ${sessionStorage.token}` };
  const reply = await fetch(path, { headers, signal: AbortSignal.timeout(PATIENCE_MS) });
  const body = await reply.json();
  if (asked === visit && [401, 403].includes(reply.status)) signOut(body.message);
  if (!reply.ok) throw new Error(body.message);
  return body;
}

function signOut(why = "") {
  sessionStorage.removeItem("token");
  forget();
  $("refusal").textContent = why;
  $("login").hidden = false;
  $("board").hidden = $("leave").hidden = $("state").hidden = true;
}

function say(text, kind) {
  Object.assign($("state"), { textContent: text, className: `pill ${kind}`, hidden: !sessionStorage.token });
  $("board").classList.toggle("stale", kind === "short");
}

function health(overview) {
  if (!overview.jobs) return [`a shard has no leader: jobs are ${jobs ? "as last seen" : "unknown"}`, "recovering"];
  return overview.status.nodes.some((node) => node.state === "serving") ? ["live", "serving"] : ["no node is serving", "unreachable"];
}

async function refresh() {
  const asked = visit;
  const overview = await get("v1/overview").catch((error) => error);
  if (asked !== visit) return;
  if (overview instanceof Error) return say(`no answer from this node: ${overview.message}`, "short");
  const { status } = overview;
  jobs = overview.jobs ?? jobs;
  trend.add(overview);
  $("login").hidden = true;
  $("board").hidden = $("leave").hidden = false;
  $("where").textContent = `cluster ${status.cluster}, seen from node ${status.node}`;
  say(...health(overview));
  for (const panel of ["jobs", "round"]) $(panel).classList.toggle("stale", !overview.jobs);
  showTiles(status, overview.jobs, trend);
  showTimes(trend);
  showWorkers(status.live, trend);
  showPools(status.pools);
  showNodes(status);
  follow();
}

async function follow() {
  const ranked = jobs && rank(jobs, $("filter").value);
  const picked = jobs?.find((each) => each.name === pick.job);
  if (picked?.id !== pick.id) pick.round = null; // a round's number means nothing in another job
  const job = picked ?? ranked?.[0];
  showJobs(ranked, job?.name, $("filter").value);
  if (isCopyingRound()) return;
  $("latest").ariaPressed = pick.round === null;
  $("last-short").ariaPressed = pick.round === "short";
  $("last-short").disabled = !job?.short;
  $("picked").textContent = job?.name ?? "Round";

  const number = pick.round ?? job?.sealed;
  const resource = number === "short" ? "latest-short" : `rounds/${number}/explanation`;
  const guard = [".", ".."].includes(job?.name) ? "%09" : ""; // or a browser would take it out of the path
  const path = job && number ? `v1/jobs/${encodeURIComponent(job.name)}${guard}/${resource}?id=${job.id}` : "";
  const wanted = `${path} ${number === "short" ? job?.short : ""}`;
  if (path && wanted === pick.shown) return;
  pick.shown = wanted;
  const choice = `${job?.id} ${pick.round}`;
  if (pick.drawn !== choice) draw("Loading…", number, choice); // never one round under another's name
  const none = !jobs ? "Unknown." : "No round has sealed yet.";
  const asked = visit;
  const round = path ? await get(path).catch((error) => error.message) : none;
  if (asked !== visit || wanted !== pick.shown) return;
  if (isCopyingRound()) return (pick.shown = "");
  if (typeof round === "string") pick.shown = "";
  draw(round, round.round ?? number, choice);
}

/** The round stays as it is while some of its text is selected. */
const isCopyingRound = () => getSelection().toString() !== "" && $("round").contains(getSelection().anchorNode);

function draw(round, number, choice) {
  pick.drawn = choice;
  if (!pick.isTyping) $("number").value = +number || "";
  showRound(round);
}

function choose(job, round) {
  if (isCopyingRound()) getSelection().empty();
  Object.assign(pick, { job, round, id: jobs?.find((each) => each.name === job)?.id, isTyping: false });
  follow();
}

const step = (by) => choose($("picked").textContent, Math.max(1, Math.round(+$("number").value + by)));
$("earlier").onclick = () => step(-1);
$("later").onclick = () => step(1);
$("number").onchange = () => step(0);
$("number").oninput = () => (pick.isTyping = true);
$("number").onblur = () => (pick.isTyping = false);
$("latest").onclick = () => choose(pick.job, null);
$("filter").oninput = follow;
$("last-short").onclick = () => choose($("picked").textContent, "short");
$("jobs").onclick = ({ target: { dataset } }) => {
  if (!dataset.job) return;
  choose(dataset.job, dataset.round ?? null);
  if (dataset.round) $("round").scrollIntoView({ block: "nearest" });
};
// Rows are redrawn each second, which may fall between a mouse's press and its click. A finger may be swiping.
$("jobs").onpointerdown = (event) => event.pointerType === "mouse" && $("jobs").onclick(event);
$("leave").onclick = () => signOut();
$("login").onsubmit = (event) => {
  event.preventDefault();
  sessionStorage.token = $("token").value.trim();
  forget();
  refresh();
};

if (sessionStorage.token) forget();
else signOut();
for (;;) {
  const period = new Promise((done) => setTimeout(done, PERIOD_MS));
  if (sessionStorage.token && !document.hidden) await refresh();
  await period;
}
