"""One JSON object a line on stderr, naming the node and the process."""

import json
import logging
import os
import signal
import sys
from concurrent.futures import Future, wait
from datetime import UTC, datetime

from tallyhouse.worker.errands import Errands

UNWRITTEN_LINES = 10_000  # past which more are dropped
LAST_LINES_S = 1.0  # that an exit waits for them

_SIGNALS = signal.valid_signals()
_STANDARD = {*vars(logging.makeLogRecord({})), "message", "asctime"}


class JsonFormatter(logging.Formatter):
    def __init__(self, node: str, process: str) -> None:
        super().__init__()
        self._source = {"node": node, "process": process}

    def format(self, record: logging.LogRecord) -> str:
        line = {
            "time": datetime.fromtimestamp(record.created, UTC).isoformat(timespec="milliseconds"),
            "level": record.levelname.lower(),
            **self._source,
            "message": record.getMessage(),
            **{key: value for key, value in vars(record).items() if key not in _STANDARD},
        }
        if record.exc_info:
            line["traceback"] = self.formatException(record.exc_info)
        return json.dumps(line, default=str)


class UnblockingHandler(logging.Handler):
    """Writes from a thread, since stderr may be a pipe that nobody reads, or a file on a stalled disk."""

    _dropped: int
    _last: list[Future[int]]

    def __init__(self) -> None:
        super().__init__()
        self._start_afresh()
        os.register_at_fork(after_in_child=self._start_afresh)

    def emit(self, record: logging.LogRecord) -> None:
        if len(self._writer) >= UNWRITTEN_LINES:
            self._dropped += 1
            return
        try:
            text = self.format(record) + "\n"
        except Exception:
            self.handleError(record)
            return
        if self._dropped:
            said = {"levelname": "WARNING", "msg": f"dropped {self._dropped:,} lines while the log was full"}
            text, self._dropped = f"{self.format(logging.makeLogRecord(said))}\n{text}", 0
        mask = signal.pthread_sigmask(signal.SIG_BLOCK, _SIGNALS)  # so that a new thread takes none
        try:
            self._last = [self._writer.submit(sys.stderr.write, text)]
        finally:
            signal.pthread_sigmask(signal.SIG_SETMASK, mask)

    def flush(self) -> None:
        wait(self._last, LAST_LINES_S)

    def _start_afresh(self) -> None:
        self._writer, self._dropped = Errands("tallyhouse-log"), 0
        self._last = []


def _is_news(record: logging.LogRecord) -> bool:
    """uvloop calls it fatal when TLS has bytes left for a closed connection, whose link ends anyway."""
    is_from_tls = record.name == "asyncio" and record.getMessage().startswith("Fatal error on SSL protocol")
    return not (is_from_tls and record.exc_info and str(record.exc_info[1]).endswith("the handler is closed"))


def log_as(node: str, process: str) -> None:
    handler = UnblockingHandler()
    handler.setFormatter(JsonFormatter(node, process))
    handler.addFilter(_is_news)
    logging.basicConfig(level=logging.INFO, handlers=[handler], force=True)
    logging.captureWarnings(True)
