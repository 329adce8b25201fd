"""One JSON object a line on stderr, naming the node and the process."""

import json
import logging
from datetime import UTC, datetime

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


def _is_news(record: logging.LogRecord) -> bool:
    """uvloop calls it fatal when TLS has bytes left for a closed connection, whose link ends anyway."""
    is_from_tls = record.name == "asyncio" and record.getMessage().startswith("Fatal error on SSL protocol")
    return not (is_from_tls and record.exc_info and str(record.exc_info[1]).endswith("the handler is closed"))


def log_as(node: str, process: str) -> None:
    handler = logging.StreamHandler()
    handler.setFormatter(JsonFormatter(node, process))
    handler.addFilter(_is_news)
    logging.basicConfig(level=logging.INFO, handlers=[handler], force=True)
    logging.captureWarnings(True)
