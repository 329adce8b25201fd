"""The figures that a drill reports. docs/contributing/drills.md says how each is measured."""

from msgspec import Struct

NEVER = 1e308  # the time of an answer that did not arrive, since JSON has no infinity


class Report(Struct, kw_only=True):
    """A figure is None where the run gave nothing to measure it by."""

    promises_broken: int
    answer_ms_p50: float | None
    answer_ms_p99: float | None
    answer_ms_p999: float | None
    answer_ms_max: float | None
    overdue_ms_max: float
    failover_ms_max: float
    complete_share: float | None
    short_share: float | None
    skipped_share: float | None
    recovery_ms_max: float
    coverage_mean: float | None
    coverage_p1: float | None
    tasks_per_seat: float | None
    slow_worker_load: float
    false_suspicion_share: float
    late_counted_share: float
    late_flood_max: int
    receipt_ms_p99: float | None
    live_stale_ms_max: float
    live_unknown_share: float | None
    results_per_s: float
    rounds: int
    skipped_starts: int
    seals_excused_by_stalls: int
    contributions_audited: int
    coordinator_cores: float | None = None
    relay_cores: float
    gateway_cores: float | None = None
    replica_cores: float | None = None
    front_cores: float | None = None
    coordinator_rss_mb: float | None = None
    disk_mb_per_s: float | None = None
    relayed_share: float | None
    frames_in_per_worker_s: float | None
    frames_out_per_worker_s: float | None
    generator_lag_ms_p99: float | None
    relay_lag_ms_p99: float
    reader_lag_ms_p99: float | None
    fleet_cores: float
    clock_error_ms: float
