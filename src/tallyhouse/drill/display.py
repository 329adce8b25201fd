"""What a person sees: progress while a drill runs, and the verdict at its end."""

from collections import Counter

from msgspec.structs import asdict
from rich.console import Console
from rich.markup import escape
from rich.table import Table

from tallyhouse.drill.audit.findings import PROMISES, Findings
from tallyhouse.drill.crew import Note
from tallyhouse.drill.report import NEVER, Report
from tallyhouse.drill.scenario import Bound, Event

BAR_CELLS = 10
NOTABLE_LAG_MS = 25


class Display:
    """Plain lines, so that it reads the same in a terminal and in a log."""

    def __init__(self, every_s: float) -> None:
        self.every_s = every_s
        self.console = Console(highlight=False, soft_wrap=True)
        self._statuses: Counter[str] = Counter()
        self._slowest_ms = self._lag_ms = 0.0
        self._latest = ""

    def say(self, text: str) -> None:
        self.console.print(text, markup=False)

    def announce(self, now: float, text: str) -> None:
        self.console.print(f"{now:6.1f} s  >> {text}", style="bold yellow", markup=False)

    def hear(self, note: Note) -> None:
        self._statuses.update(note.statuses)
        self._slowest_ms = max(self._slowest_ms, note.slowest_ms)
        self._lag_ms = max(self._lag_ms, note.lag_ms)
        self._latest = note.latest or self._latest

    def progress(self, now: float, share: float, live: int | None) -> None:
        filled = round(min(max(share, 0), 1) * BAR_CELLS)
        statuses = ", ".join(f"{count} {status}" for status, count in sorted(self._statuses.items()))
        parts = [f"{now:6.1f} s  {'#' * filled:.<{BAR_CELLS}}"]
        if live is not None:
            parts.append(f"{live:,} live")
        if statuses:
            parts.append(f"sealed {statuses}, slowest {self._slowest_ms:,.0f} ms")
            parts.append(f"[dim]{self._latest}[/]")
        if self._lag_ms > NOTABLE_LAG_MS:
            parts.append(f"[yellow]fleet lagged {self._lag_ms:,} ms[/]")
        self.console.print("  ".join(parts))
        self._statuses, self._slowest_ms, self._lag_ms = Counter(), 0.0, 0

    def verdict(self, found: Findings, report: Report, expect: dict[str, Bound]) -> None:
        table = Table("Figure", "Value", "Bound", "", box=None)
        table.columns[1].justify = "right"
        for name, figure in asdict(report).items():
            bound = expect.get(name)
            held = "" if bound is None else "[green]held" if bound.holds(figure) else "[bold red]MISSED"
            table.add_row(name, _figure(figure), _bound(bound), held)
        self.console.print("", table, "", sep="\n")
        for promise, title in PROMISES.items():
            breaches = [breach for breach in found.breaches.values() if breach.promise == promise]
            self.console.print(f"{'[bold red]BROKEN' if breaches else '[green]kept  '}[/] {promise}. {title}")
            for breach in breaches:
                self.console.print(f"         {breach.count:,} x {breach.rule}")
                for example in breach.examples:
                    self.console.print(f"           [dim]{escape(example)}".replace("\n", "\n           "))


def describe(event: Event) -> str:
    settings = {key: value for key, value in asdict(event).items() if key not in Event.__struct_fields__}
    return f"{event.do}: " + ", ".join(f"{key} {value}" for key, value in settings.items())


def _figure(figure: float | None) -> str:
    if figure is None:
        return "not measured"
    return "never" if figure >= NEVER else f"{figure:,.0f}" if figure >= 1000 else f"{figure:.4g}"


def _bound(bound: Bound | None) -> str:
    sides = asdict(bound).items() if bound else ()
    return ", ".join(f"{side} {_figure(limit)}" for side, limit in sides if limit is not None)
