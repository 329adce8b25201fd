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
  #shards = new Set(); // those that have been seen with a leader

  add({ time, status: { live, nodes, leaders }, jobs }) {
    const last = this.points.at(-1)?.time;
    if (time === last) return;
    this.#jobs = jobs?.length ?? this.#jobs;
    const gap = GAP_LISTINGS * Math.max(1, this.#jobs / JOBS_PER_S);
    if (!(time > last)) [this.points, this.#before] = [[], new Map()];
    else if (time - last > gap) this.points.push({ live: null, suspect: null, median: null, slowest: null, time: (last + time) / 2 });
    const suspect = Object.values(live.zones ?? {}).reduce((sum, [, silent]) => sum + silent, 0);
    const span = time > last && time - last <= gap ? time - last : 0;
    const { gains, ...rounds } = this.#rounds(nodes, time, last, gap);
    const seals = this.#allSealed(gains, leaders);
    const point = { time, span, seals, live: live.count, suspect: live.count === null ? null : suspect, ...rounds };
    this.points = [...this.points.filter((old) => time - old.time < KEEP_S), point];
  }

  /** Totals of the last few seconds, of which `span` were seen. */
  lately() {
    const now = this.points.at(-1).time;
    const points = this.points.filter((point) => point.span && now - point.time < WINDOW_S);
    const sum = (key, some = points) => some.reduce((total, point) => total + point[key], 0);
    const whole = points.filter((point) => point.seals !== null);
    const rate = whole.length ? sum("seals", whole) / sum("span", whole) : null;
    const times = points.flatMap((point) => point.times);
    const [seals, span] = [total(times), sum("span")];
    return { seals, span, rate, short: sum("short"), partial: sum("partial"), p99: quantile(times, 0.99) };
  }

  /** Null unless every shard's leader has a gain, since a part would read as too few. */
  #allSealed(gains, leaders) {
    leaders.forEach((node, group) => group && node && this.#shards.add(group));
    const isWhole = leaders.every((node, group) => !this.#shards.has(group) || gains.has(`${group} ${node}`));
    return isWhole && gains.size ? total([...gains]) : null;
  }

  /** What the replicas have sealed since each was last seen. `gains` counts it for those last seen at `last`. */
  #rounds(nodes, time, last, gap) {
    const sealed = { short: 0, partial: 0, times: [], gains: new Map() };
    const shares = [];
    for (const node of nodes) {
      for (const replica of node.replicas) {
        const name = `${replica.group} ${node.name}`;
        const seen = this.#before.get(name);
        this.#before.set(name, { time, teams: new Map(Object.entries(replica.seals)) });
        if (!seen || time - seen.time > gap || [...seen.teams].some(([team, old]) => hasRestarted(old, replica.seals[team]))) continue;
        const before = total(sealed.times);
        for (const [team, totals] of Object.entries(replica.seals)) {
          const old = seen.teams.get(team) ?? { short: 0, partial: 0, seconds: {}, shares: {} };
          sealed.short += totals.short - old.short;
          sealed.partial += totals.partial - old.partial;
          sealed.times.push(...added(old.seconds, totals.seconds));
          shares.push(...added(old.shares, totals.shares));
        }
        if (seen.time === last) sealed.gains.set(name, total(sealed.times) - before);
      }
    }
    return { ...sealed, median: quantile(shares, 0.5), slowest: quantile(shares, 1) };
  }
}

const hasRestarted = (old, now) => Object.entries(old.seconds).some(([bucket, amount]) => (now?.seconds[bucket] ?? 0) < amount);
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
