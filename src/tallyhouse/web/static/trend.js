// Turns successive overviews into points in time. The cluster keeps no series; this tab does.

const KEEP_S = 120;
const WINDOW_S = 10;
const GAP_LISTINGS = 3; // that may pass between two overviews, before the time counts as unseen
const JOBS_PER_S = 1000; // that a node lists
const STEPS = 16; // buckets to a doubling: see model/seal_totals.py

export class Trend {
  points = [];
  #before = new Map(); // each replica's totals as last seen, and when
  #jobs = 0;

  add({ time, status: { live, nodes }, jobs }) {
    const last = this.points.at(-1)?.time;
    if (time === last) return;
    this.#jobs = jobs?.length ?? this.#jobs;
    const gap = GAP_LISTINGS * Math.max(1, this.#jobs / JOBS_PER_S);
    if (!(time > last)) [this.points, this.#before] = [[], new Map()];
    else if (time - last > gap) this.points.push({ live: null, suspect: null, median: null, slowest: null, time: (last + time) / 2 });
    const suspect = Object.values(live.zones ?? {}).reduce((sum, [, silent]) => sum + silent, 0);
    const span = time > last && time - last <= gap ? time - last : 0;
    const point = { time, span, live: live.count, suspect: live.count === null ? null : suspect, ...this.#rounds(nodes, time, gap) };
    this.points = [...this.points.filter((old) => time - old.time < KEEP_S), point];
  }

  /** Totals of the last few seconds, of which `span` were seen. */
  lately() {
    const now = this.points.at(-1).time;
    const points = this.points.filter((point) => point.span && now - point.time < WINDOW_S);
    const sum = (key) => points.reduce((total, point) => total + point[key], 0);
    const times = points.flatMap((point) => point.times);
    const [seals, span] = [total(times), sum("span")];
    return { seals, span, rate: span ? seals / span : null, short: sum("short"), partial: sum("partial"), p99: quantile(times, 0.99) };
  }

  /** What the replicas have sealed since each was last seen. */
  #rounds(nodes, time, gap) {
    const sealed = { short: 0, partial: 0, times: [] };
    const shares = [];
    for (const node of nodes) {
      for (const replica of node.replicas) {
        const name = `${replica.group} ${node.name}`;
        const seen = this.#before.get(name);
        this.#before.set(name, { time, teams: new Map(Object.entries(replica.seals)) });
        for (const [team, totals] of seen && time - seen.time <= gap ? Object.entries(replica.seals) : []) {
          const old = seen.teams.get(team) ?? { short: 0, partial: 0, seconds: {}, shares: {} };
          if (hasRestarted(old, totals)) continue;
          sealed.short += totals.short - old.short;
          sealed.partial += totals.partial - old.partial;
          sealed.times.push(...added(old.seconds, totals.seconds));
          shares.push(...added(old.shares, totals.shares));
        }
      }
    }
    return { ...sealed, median: quantile(shares, 0.5), slowest: quantile(shares, 1) };
  }
}

const hasRestarted = (old, now) => Object.entries(old.seconds).some(([bucket, amount]) => (now.seconds[bucket] ?? 0) < amount);
const total = (samples) => samples.reduce((sum, [, amount]) => sum + amount, 0);

/** What a histogram has gained, as [value, amount]. A value is the top of its bucket. */
function added(old, now) {
  const gains = Object.entries(now).map(([bucket, amount]) => [2 ** (bucket / STEPS), amount - (old[bucket] ?? 0)]);
  return gains.filter(([, amount]) => amount);
}

/** Null if there are no samples. */
function quantile(samples, share) {
  const falling = [...samples].sort(([a], [b]) => b - a);
  let above = (1 - share) * total(falling);
  return falling.find(([, amount]) => (above -= amount) < 0)?.[0] ?? null;
}
