// Each panel, drawn afresh from what it is given.

import { $, arrivals, bar, ceiling, count, counted, el, fill, legend, percent, precise, seconds, table, timeline } from "./draw.js";

const ROWS = 50;
const MOST_POOLS = 50; // that a node lists
const MESSAGE_CHARS = 300;
const VALUE_CHARS = 4000;
const CLOSED = {
  quorum: "on its quorum",
  cancelled: "when it was cancelled",
  deadline: "at its deadline",
  decided: "once its answer was decided",
  exhausted: "once no seat could add to it",
};

const pill = (text, kind = text) => el("span", `pill ${kind}`, text);
const note = (text) => el("p", "dim", text);
const more = (items, what) => (items.length > ROWS ? [note(`and ${count(items.length - ROWS)} more${what}`)] : []);
const zoneName = (zone) => el("span", "name", zone || "(none)");
const roundsRun = (job) => job.settled - job.withdrawn; // a withdrawn input's round settles without running
const wouldStart = (job) => job.state === "running" || (job.state === "closed" && job.submitted > job.opened);
const isBlocked = (job) => wouldStart(job) && job.blocked !== "" && !job.is_at_rate;
const shareOf = (job, status) => job[status] / (roundsRun(job) || 1);

const known = (value, format = count) => (value === null ? "unknown" : format(value));

/** `jobs` is null while they cannot be listed. */
export function showTiles(status, jobs, trend) {
  const [{ live, suspect }, lately] = [trend.points.at(-1), trend.lately()];
  const serving = status.nodes.filter((node) => node.state === "serving").length;
  const share = (part) => (lately.seals ? percent(part / lately.seals) : "–");
  const running = jobs?.filter((job) => job.state === "running").length;
  const ofRounds = (name, ...rest) => (jobs ? [name, ...rest] : [name, "unknown", "a shard has no leader"]);
  const seen = lately.span ? `in the last ${count(lately.span)} s` : "not seen yet";
  const tiles = [
    ["Live workers", known(live), live === null ? "no majority or no gateway is heard" : `counted ${seconds(status.live.age)} ago`],
    ["Suspect workers", known(suspect), "connected, but silent", suspect ? "suspect" : ""],
    ofRounds("Seals a second", lately.rate === null ? "–" : `${+lately.rate.toPrecision(3)}`, `${count(running)} of ${counted(jobs?.length, "job")} running`),
    ofRounds("Answer time, p99", lately.p99 === null ? "–" : seconds(lately.p99), seen),
    ofRounds("Short rounds", share(lately.short), lately.seals ? `and ${share(lately.partial)} partial` : seen, lately.short ? "short" : ""),
    ["Nodes serving", `${serving} of ${status.nodes.length}`, `${status.leaders.filter(Boolean).length} of ${status.leaders.length} groups have a leader`, serving < status.nodes.length ? "short" : ""],
  ];
  const tile = ([name, value, under, kind]) => el("div", "card", el("span", "dim", name), el("b", kind, value), el("span", "dim", under));
  fill($("tiles"), ...tiles.map(tile));
}

export function showTimes({ points }) {
  const top = Math.max(1.05, ...points.map((point) => point.slowest ?? 0));
  const ticks = top > 2.5 ? [0, 1, top] : [0, 0.25, 0.5, 0.75, 1];
  const label = (share) => (share === 1 ? "deadline" : percent(share));
  timeline($("times"), points, [["slowest", "slowest"], ["median", "median"]], { height: 250, top, ticks, label, limit: 1 });
}

export function showWorkers(live, { points }) {
  const top = ceiling(Math.max(...points.flatMap((point) => [point.live, point.suspect])));
  const shape = { height: 110, top, ticks: [0, top / 2, top], label: count };
  timeline($("fleet"), points, [["live", "live"], ["suspect", "suspect"]], shape);
  const zones = Object.entries(live.zones ?? {}).sort(([a], [b]) => a.localeCompare(b));
  const most = zones.reduce((size, [, [heard, silent]]) => Math.max(size, heard + silent), 0);
  const rows = zones.slice(0, ROWS).map(([zone, [heard, silent]]) => [
    zoneName(zone), count(heard), count(silent), bar([["live", heard], ["suspect", silent]], most),
  ]);
  fill($("zones"), table(["Zone", ">Live", ">Suspect", ""], rows), ...more(zones, " zones"));
  const benched = (live.benched ?? []).map(([name, cause]) => [el("span", "name", name), el("span", "why", cause)]);
  fill($("benched"), ...(benched.length ? [table(["Benched worker", "Cause"], benched)] : []));
  const relayed = live.relays ? `${count(live.relayed ?? 0)} through ${counted(live.relays, "relay")}` : "none relayed";
  const lagging = live.lagging_relays ? [el("span", "short", `. Lagging: ${live.lagging_relays.join(", ")}`)] : [];
  fill($("relays"), live.count === null ? "unknown" : live.hides_relays ? "relays unknown to this token" : relayed, ...lagging);
}

export function showPools(pools) {
  const rows = pools.map((pool) => [
    el("span", "name", pool.handler), el("span", "name", pool.tags.join(", ") || "(any)"),
    known(pool.workers), known(pool.slots), known(pool.free), bar([["running", pool.slots - pool.free]], pool.slots),
    el("span", pool.waiting ? "waiting" : "", known(pool.waiting)), pool.waiting === 0 ? "–" : known(pool.longest_wait, seconds),
  ]);
  const headings = ["Handler", "Tags", ">Workers", ">Slots", ">Free", "Busy", ">Waiting seats", ">Longest wait"];
  fill($("pools"), pools.length ? table(headings, rows) : note("None is known."));
}

/** Worst first: those that are blocked now, then by the share of short rounds, of partial ones, and of skipped starts.
 * Blocked jobs take no more than half of the rows from the rest. */
export function rank(jobs, filter) {
  const sorted = jobs
    .filter((job) => job.name.toLowerCase().includes(filter.toLowerCase()))
    .sort((a, b) => isBlocked(b) - isBlocked(a) || ["short", "partial", "skipped"].map((kind) => shareOf(b, kind) - shareOf(a, kind)).find(Boolean) || 0);
  const [blocked, rest] = [sorted.filter(isBlocked), sorted.filter((job) => !isBlocked(job))];
  const room = Math.max(ROWS / 2, ROWS - rest.length);
  return [...blocked.slice(0, room), ...rest, ...blocked.slice(room)];
}

function hasNoWorkers(job, { pools, live }) {
  const own = pools.filter((pool) => pool.handler === job.handler && pool.tags.every((tag) => job.needs.includes(tag)));
  const isUnserved = own.length ? own.some((pool) => pool.workers === 0) : pools.length < MOST_POOLS;
  return wouldStart(job) && live.count !== null && isUnserved;
}

/** `ranked` is null if the jobs have never been listed. */
export function showJobs(ranked, picked, filter, status) {
  if (!ranked) return fill($("jobs"), note("The jobs are unknown until every shard has a leader."));
  const focused = document.activeElement.dataset;
  const rows = ranked.slice(0, ROWS).map((job) => {
    const name = el("button", "name", job.name);
    name.dataset.job = name.title = job.name;
    name.ariaPressed = job.name === picked;
    const held = isBlocked(job) ? pill("blocked", "short") : el("span", "dim", job.state);
    const state = job.blocked ? el("span", "", held, el("span", "dim why", job.blocked)) : el("span", "dim", job.state);
    state.title = job.blocked;
    if (hasNoWorkers(job, status)) state.append(" ", pill("no workers", "partial"));
    state.append(...progressOf(job).map((text) => el("span", "dim why", text)));
    const elapsed = job.recent.at(-1)?.[1];
    const deadline = job.recent.length ? job.recent_deadlines.at(-1) : job.deadline; // an earlier release kept none
    return [
      name, state, count(roundsRun(job)), job.short ? lastShort(job) : percent(0),
      bar([["short", job.short], ["partial", job.partial]], roundsRun(job)),
      el("span", job.skipped ? "partial" : "dim", count(job.skipped)),
      el("span", "dots", ...job.recent.map(([status]) => Object.assign(el("i", status), { title: status }))),
      el("span", "pair", el("span", "", elapsed === undefined ? "–" : seconds(elapsed)), " ", el("span", "dim", deadline ? `of ${seconds(deadline)}` : "")),
    ];
  });
  const headings = ["Job", "State", ">Rounds", ">Short", "Short, partial", ">Skipped", "Last rounds", ">Answer time"];
  fill($("jobs"), ranked.length ? table(headings, rows) : note(filter ? "No job matches the filter." : "No jobs."), ...more(ranked, "; filter to find one"));
  const isFocused = ({ dataset }) => dataset.job === focused.job && dataset.round === focused.round;
  [...$("jobs").querySelectorAll("button")].find(isFocused)?.focus({ preventScroll: true });
}

/** What its counts leave out. */
function progressOf(job) {
  const listed = (verb, amounts) => Object.keys(amounts).length && `${verb} ${Object.entries(amounts).map(([name, amount]) => `${precise(amount)} ${name}`).join(", ")}`;
  const queued = job.submitted - Math.max(job.opened, job.settled);
  const unanswered = [[job.submitted - job.settled - queued, "open"], [queued, "queued"]].filter(([amount]) => amount > 0);
  const waiting = unanswered.map(([amount, state]) => `${count(amount)} ${state}`).join(", ");
  return [waiting, settledEarly(job), listed("spent", job.spent), listed("budget", job.budget)].filter(Boolean);
}

/** A job's withdrawn inputs may lie on either side of its last seal, so this is not always known exactly. */
function settledEarly(job) {
  const [early, behind] = [job.settled - job.sealed, `behind round ${job.sealed + 1}`];
  const [least, most] = [Math.max(0, early - job.withdrawn), Math.min(early, roundsRun(job))];
  if (!least) return most > 0 && `seals wait ${behind}`;
  return `${least < most ? "at least " : ""}${count(least)} settled ${behind}`;
}

function lastShort(job) {
  const button = el("button", "link short", percent(shareOf(job, "short")));
  Object.assign(button.dataset, { job: job.name, round: "short" });
  button.title = `Show the last of its ${counted(job.short, "short round")}`;
  return button;
}

/** A traceback's message follows its last frame, and may take many lines. Other errors are all message. */
function messageOf(error) {
  const lines = lastOfGroup(error.trimEnd().split("\n"));
  const frame = lines.findLastIndex((line) => /^ +File "/.test(line));
  const message = lines.slice(frame + 1);
  const start = frame < 0 ? 0 : Math.max(0, message.findIndex((line) => /^\S/.test(line)));
  const text = message.slice(start).map((line) => line.trim()).join(" ");
  return text.length > MESSAGE_CHARS ? `${text.slice(0, MESSAGE_CHARS)}…` : text;
}

/** An exception group's traceback has each member in a numbered box. Gives the last one's lines, or else all. */
function lastOfGroup(lines) {
  const box = lines.findLastIndex((line) => /^ +\+[-+]+ \d+ -+$/.test(line));
  return box < 0 ? lines : lines.slice(box + 1).flatMap((line) => line.match(/^ +\| ?(.*)/)?.[1] ?? []);
}

/** A text stays as it is, and anything else is JSON. */
function textOf(value) {
  const text = typeof value === "string" ? value : JSON.stringify(value);
  return text.length > VALUE_CHARS ? `${text.slice(0, VALUE_CHARS)}…` : text;
}

/** Each of `seal` and `answers` may be the reason why there is none, or be absent. */
function answersOf({ seal, answers }) {
  if (!seal) return [note("Choose this round by its number to see its value.")];
  if (typeof seal === "string") return [note(seal)];
  const value = seal.status === "short" ? note("A short round has no value.") : el("pre", "value", textOf(seal.value));
  if (typeof answers === "string") return [value, note(answers)];
  const rows = answers.slice(0, ROWS).map((seat) => [
    el("span", "name", seat.worker ?? "–", el("span", "dim", seat.tag ? ` ${seat.tag}` : "")),
    el("span", seat.state ?? "", seat.state ?? "–"),
    el("span", "answer", seat.error ? messageOf(seat.error) : seat.value === null ? "–" : textOf(seat.value)),
  ]);
  const isKept = answers.some((seat) => seat.attempts !== null);
  const advice = isKept ? [] : [note("Only a job with keep_values keeps each answer.")];
  return [value, el("div", "answers", table(["Worker", "Seat", "Answer"], rows)), ...more(answers, " seats"), ...advice];
}

function showProgress(round) {
  const seats = Object.entries(round.seats);
  const time = round.state === "open" ? `${seconds(round.elapsed)} into its ${seconds(round.deadline)}.` : `Behind ${counted(round.ahead, "input")}.`;
  const facts = [round.cause && `It is held back: ${round.cause}.`, round.key !== null && `Key: ${round.key}`];
  fill($("round"),
    el("p", "", pill(round.state, "running"), ` Round ${round.round}. ${time} `, el("span", "dim", facts.filter(Boolean).join(" "))),
    bar(seats, seats.reduce((sum, [, amount]) => sum + amount, 0)),
    legend(seats.map(([state, amount]) => [state, `${count(amount)} ${state}`])),
  );
}

/** `round` is an explanation with its answers, an unsealed round's progress, or the reason why there is neither. */
export function showRound(round) {
  if (typeof round === "string") return fill($("round"), note(round));
  if (round.state) return showProgress(round);
  const owed = ["running", "waiting", "unknown"].map((state) => [state, round[state]]);
  const seats = Object.entries(round.seats).flatMap((seat) => (seat[0] === "owed" ? owed : [seat]));
  const zones = Object.entries(round.zones).slice(0, ROWS).map(([zone, states]) => [
    zoneName(zone), ...Object.values(states).map(count),
  ]);
  const facts = [
    `Quorum ${count(round.quorum)}, floor ${count(round.floor)}, ${count(round.late)} late.`,
    round.sealed_at !== null && `Sealed ${new Date(1000 * round.sealed_at).toLocaleString()}.`,
    round.version && (round.version === "*" ? "Versions may mix." : `Version ${round.version}.`),
    round.key !== null && `Key: ${round.key}`,
  ];
  fill($("round"),
    el("p", "", pill(round.status), ` Round ${round.round}. Closed ${CLOSED[round.closed_by]} after ${seconds(round.elapsed)}. `,
      el("span", "dim", facts.filter(Boolean).join(" "))),
    ...[...new Set(round.errors.map(messageOf))].map((message) => el("p", "message failed", message)),
    ...answersOf(round),
    bar(seats, round.fanout),
    legend(seats.map(([state, amount]) => [state, `${count(amount)} ${state}`])),
    ...round.causes.map((cause) => el("p", "", cause)),
    ...round.errors.map((error) => el("pre", "", error)),
    arrivals(round, $("round").clientWidth),
    table(["Zone", ...Object.keys(round.seats).map((state) => `>${state}`)], zones),
  );
}

export function showNodes({ nodes, leaders }) {
  const rows = nodes.map((node) => [
    el("b", "", node.name), el("span", "dim", node.address), pill(node.leaving ? "leaving" : node.state, node.state),
    node.workers === null ? "–" : count(node.workers), count(node.jobs_led),
    ...leaders.map((_, group) => replica(node.replicas.find((each) => each.group === group), nodes)),
    el("span", node.alarms.length ? "why short" : "why dim", [...node.alarms, ...node.waiting].join("; ")),
  ]);
  const groups = leaders.map((_, group) => (group ? `Shard ${group}` : "Catalog"));
  fill($("nodes"), table(["Node", "Address", "State", ">Workers", ">Jobs led", ...groups, ""], rows));
}

function replica(status, nodes) {
  if (!status) return el("span", "dim", "–");
  const { member, group } = status;
  const peers = nodes.flatMap((node) => node.replicas).filter((each) => each.group === group);
  const behind = Math.max(...peers.map((each) => each.member.applied)) - member.applied;
  const sound = member.voting && status.whole && !member.waiting;
  const kind = status.alarm ? "short" : !sound ? "recovering" : member.role === "leader" ? "live" : "dim";
  return el("span", "", pill(sound ? member.role : "recovering", kind), behind > 20 ? ` ${count(behind)} behind` : "");
}
