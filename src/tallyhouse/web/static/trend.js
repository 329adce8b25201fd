// Turns successive overviews into points in time. The cluster keeps no series; this tab does.

const KEEP_S = 120;
const WINDOW_S = 10;
const GAP_S = 30;

export class Trend {
  points = [];
  #before = null; // each job as last seen, by id
  #listedAt = 0;

  add({ time, status: { live }, jobs }) {
    const last = this.points.at(-1)?.time;
    if (time === last) return;
    if (!(time > last && time - last < GAP_S)) [this.points, this.#before] = [[], null];
    const suspect = Object.values(live.zones ?? {}).reduce((sum, [, silent]) => sum + silent, 0);
    const point = { time, live: live.count, suspect: live.count === null ? null : suspect };
    this.points = [...this.points.filter((old) => time - old.time < KEEP_S), point];
    if (jobs) Object.assign(point, this.#rounds(jobs, time));
  }

  /** Totals of the last few seconds. */
  lately() {
    const now = this.points.at(-1).time;
    const points = this.points.filter((point) => point.span && now - point.time < WINDOW_S);
    const sum = (key) => points.reduce((total, point) => total + point[key], 0);
    const times = points.flatMap((point) => point.times).sort((a, b) => a - b);
    const [seals, span] = [sum("seals"), sum("span")];
    return { seals, rate: span ? seals / span : null, short: sum("short"), partial: sum("partial"), p99: quantile(times, 0.99) };
  }

  #rounds(jobs, time) {
    const totals = { seals: 0, short: 0, partial: 0, times: [], span: this.#before ? time - this.#listedAt : 0 };
    const shares = [];
    for (const job of this.#before ? jobs : []) {
      const old = this.#before.get(job.id) ?? { sealed: 0, short: 0, partial: 0 };
      const added = job.sealed - old.sealed;
      totals.seals += added;
      totals.short += job.short - old.short;
      totals.partial += job.partial - old.partial;
      for (const [, elapsed] of added > 0 ? job.recent.slice(-added) : []) {
        totals.times.push(elapsed);
        shares.push(elapsed / job.deadline);
      }
    }
    [this.#before, this.#listedAt] = [new Map(jobs.map((job) => [job.id, job])), time];
    shares.sort((a, b) => a - b);
    return { ...totals, median: quantile(shares, 0.5), slowest: shares.at(-1) };
  }
}

function quantile(sorted, share) {
  return sorted[Math.ceil(share * sorted.length) - 1];
}
