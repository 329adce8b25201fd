// Signs in, polls the node once a second while the tab is visible, and follows what the viewer picks.

import { $ } from "./draw.js";
import { rank, showJobs, showNodes, showPools, showRound, showTiles, showTimes, showWorkers } from "./panels.js";
import { Trend } from "./trend.js";

const PERIOD_MS = 1000;
const PATIENCE_MS = 4000;
const MOST_BYTES = 4 << 20; // of a round's value or answers
const FEW_SEATS = 16; // with more, answers are fetched only for a chosen round, and not for each latest one

let trend;
let pick; // Null follows the worst job, and its latest round. A round of "short" follows its latest short one.
let jobs; // as last listed
let status;
let visit = 0; // rises when the token changes, so that a reply for the last one is dropped

/** The next token may be another team's. */
function forget() {
  visit += 1;
  [trend, jobs] = [new Trend(), null];
  pick = { job: null, round: null, shown: "", drawn: "", id: null, isTyping: false };
  for (const box of [$("where"), ...$("board").querySelectorAll("[id]:not(button)")]) box.replaceChildren();
  for (const input of document.querySelectorAll("input")) input.value = "";
}

/** JavaScript would round a user's large integer. */
const exactly = (_, value, context) => (context && Math.abs(value) >= 2 ** 53 && typeof value === "number" ? JSON.rawJSON(context.source) : value);

async function get(path, isUsers = false) {
  const asked = visit;
  const headers = { Authorization: `Bearer ${sessionStorage.token}` };
  const reply = await fetch(path, { headers, signal: AbortSignal.timeout(PATIENCE_MS) });
  if (isUsers && reply.headers.get("Content-Length") > MOST_BYTES) {
    await reply.body.cancel();
    throw new Error("It is too large to show. Use `tallyhouse job export`.");
  }
  const body = JSON.parse(await reply.text(), isUsers ? exactly : undefined);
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
  const isFirst = !jobs;
  [status, jobs] = [overview.status, overview.jobs ?? jobs];
  if (isFirst) readAddress();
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
  showJobs(ranked, job?.name, $("filter").value, status);
  if (isCopyingRound()) return;
  $("latest").ariaPressed = pick.round === null;
  $("last-short").ariaPressed = pick.round === "short";
  $("last-short").disabled = !job?.short;
  $("oldest-open").disabled = !(job?.submitted > job?.sealed);
  $("key").disabled = !job;
  $("picked").textContent = job?.name ?? "Round";

  const number = pick.round ?? job?.sealed;
  const place = job && number ? JSON.stringify([job.id, number, pick.round === null]) : "";
  const wanted = `${place} ${number === "short" ? job?.short : ""}`;
  if (place && wanted === pick.shown) return;
  pick.shown = wanted;
  const choice = JSON.stringify([job?.id, pick.round]);
  if (pick.drawn !== choice) draw("Loading…", number, choice); // never one round under another's name
  const none = !jobs ? "Unknown." : "No round has sealed yet.";
  const asked = visit;
  const round = place ? await fetchRound(job, number).catch(reasonOf) : none;
  if (asked !== visit || wanted !== pick.shown) return;
  if (isCopyingRound()) return (pick.shown = "");
  if (typeof round === "string" || round.state) pick.shown = "";
  draw(round, round.round ?? number, choice);
}

const reasonOf = (error) => error.message;
const escaped = (name) => encodeURIComponent(name) + ([".", ".."].includes(name) ? "%09" : ""); // or a browser would drop it
const pathOf = (job, resource, query = "") => `v1/jobs/${escaped(job.name)}/${resource}?id=${job.id}${query}`;

/** `number` may also be "short", or a key's `{ key }`. */
async function fetchRound(job, number) {
  if (number.key !== undefined) number = (await get(pathOf(job, `keys/${escaped(number.key)}`, "&ordered=false"), true)).round;
  const progress = number > job.sealed && (await get(pathOf(job, `rounds/${number}/progress`)).catch(() => null));
  if (progress) return progress;
  const round = await get(pathOf(job, number === "short" ? "latest-short" : `rounds/${number}/explanation`));
  if (round.fanout > FEW_SEATS && pick.round === null) return round;
  const paths = [pathOf(job, `rounds/${round.round}`, "&ordered=false"), pathOf(job, `rounds/${round.round}/seats`)];
  const [seal, answers] = await Promise.all(paths.map((path) => get(path, true).catch(reasonOf)));
  return { ...round, seal, answers };
}

/** The round stays as it is while some of its text is selected. */
const isCopyingRound = () => getSelection().toString() !== "" && $("round").contains(getSelection().anchorNode);

function draw(round, number, choice) {
  pick.drawn = choice;
  if (!pick.isTyping) $("number").value = +number || "";
  showRound(round);
}

function select(job, round) {
  Object.assign(pick, { job, round, id: jobs?.find((each) => each.name === job)?.id, isTyping: false });
}

/** The address names what was chosen, as in #job=essays&round=7 or #job=essays&key=essay-12. */
function choose(job, round) {
  if (isCopyingRound()) getSelection().empty();
  select(job, round);
  const chosen = job === null ? {} : { job, ...(round?.key === undefined ? round && { round } : round) };
  history.replaceState(null, "", `#${new URLSearchParams(chosen)}`);
  follow();
}

function readAddress() {
  const { job, round, key } = Object.fromEntries(new URLSearchParams(location.hash.slice(1)));
  if (job !== undefined) select(job, key ? { key } : round === "short" ? round : Math.round(+round) || null);
}

const step = (by) => choose($("picked").textContent, Math.max(1, Math.round(+$("number").value + by)));
$("earlier").onclick = () => step(-1);
$("later").onclick = () => step(1);
$("number").onchange = () => step(0);
$("number").oninput = () => (pick.isTyping = true);
$("number").onblur = () => (pick.isTyping = false);
$("latest").onclick = () => choose(pick.job, null);
$("filter").oninput = follow;
$("key").onchange = () => choose($("picked").textContent, $("key").value ? { key: $("key").value } : null);
$("oldest-open").onclick = () => {
  const job = jobs.find((each) => each.name === $("picked").textContent);
  choose(job.name, job.sealed + 1);
};
window.onhashchange = () => {
  readAddress();
  follow();
};
$("last-short").onclick = () => choose($("picked").textContent, "short");
$("jobs").onclick = ({ target: { dataset } }) => {
  if (!dataset.job) return;
  choose(dataset.job, dataset.round ?? null);
  if (dataset.round) $("round").scrollIntoView({ block: "nearest" });
};
// Rows are redrawn each second, which may fall between a mouse's press and its click. A finger may be swiping.
$("jobs").onpointerdown = (event) => event.pointerType === "mouse" && $("jobs").onclick(event);
$("leave").onclick = () => {
  history.replaceState(null, "", location.pathname);
  signOut();
};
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
