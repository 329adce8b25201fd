// Turns successive overviews into points in time. The cluster keeps no series; this tab does.

const KEEP_S = 120;
const WINDOW_S = 10;
const GAP_LISTINGS = 3; // that may pass between two overviews, before the time counts as unseen
const JOBS_PER_S = 1000; // that a node lists

/** How many of a job's rounds ran. A withdrawn input's round is sealed without running. */
export const roundsRun = (job) => job.sealed - job.withdrawn;

/** A job's last rounds, oldest first. One of an earlier release has no deadline. */
export function lastRounds({ recent, recent_deadlines }) {
  return recent.map(([status, elapsed], i) => ({ status, elapsed, deadline: recent_deadlines.at(i - recent.length) }));
}

export class Trend {
  points = [];
  #before = null; // each job as last seen, by id
  #listedAt = 0;

  add({ time, status: { live }, jobs }) {
    const last = this.points.at(-1)?.time;
    if (time === last) return;
    const gap = GAP_LISTINGS * Math.max(1, (this.#before?.size ?? jobs?.length ?? 0) / JOBS_PER_S);
    const unseen = { live: null, suspect: null, median: null, slowest: null };
    if (!(time > last)) [this.points, this.#before] = [[], null];
    else if (time - last > gap) this.points.push({ ...unseen, time: (last + time) / 2 });
    if (time - this.#listedAt > gap) this.#before = null;
    const suspect = Object.values(live.zones ?? {}).reduce((sum, [, silent]) => sum + silent, 0);
    const point = { ...unseen, time, live: live.count, suspect: live.count === null ? null : suspect };
    this.points = [...this.points.filter((old) => time - old.time < KEEP_S), point];
    if (jobs) Object.assign(point, this.#rounds(jobs, time));
  }

  /** Totals of the last few seconds, of which `span` were seen. */
  lately() {
    const now = this.points.at(-1).time;
    const points = this.points.filter((point) => point.span && now - point.time < WINDOW_S);
    const sum = (key) => points.reduce((total, point) => total + point[key], 0);
    const times = points.flatMap((point) => point.times);
    const [seals, span] = [sum("seals"), sum("span")];
    const shares = { short: sum("short"), partial: sum("partial") };
    return { seals, span, rate: span ? seals / span : null, ...shares, p99: quantile(times, 0.99), isSample: times.length < seals };
  }

  #rounds(jobs, time) {
    const totals = { seals: 0, short: 0, partial: 0, times: [], span: this.#before ? time - this.#listedAt : 0 };
    const shares = [];
    for (const job of this.#before ? jobs : []) {
      const old = this.#before.get(job.id) ?? { sealed: 0, withdrawn: 0, short: 0, partial: 0 };
      const added = roundsRun(job) - roundsRun(old);
      if (added <= 0) continue;
      totals.seals += added;
      totals.short += job.short - old.short;
      totals.partial += job.partial - old.partial;
      const sample = lastRounds(job).slice(-added);
      const weight = added / sample.length; // so that a fast job counts for all its rounds
      for (const { elapsed, deadline } of sample) {
        totals.times.push([elapsed, weight]);
        if (deadline) shares.push([elapsed / deadline, weight]);
      }
    }
    [this.#before, this.#listedAt] = [new Map(jobs.map((job) => [job.id, job])), time];
    return { ...totals, median: quantile(shares, 0.5), slowest: quantile(shares, 1) };
  }
}

/** Samples are [value, weight]. */
function quantile(samples, share) {
  const falling = [...samples].sort(([a], [b]) => b - a);
  let above = (1 - share) * falling.reduce((total, [, weight]) => total + weight, 0);
  return falling.find(([, weight]) => (above -= weight) < 0)?.[0];
}
