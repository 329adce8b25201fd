"""An isolated process logs through the worker's own handlers, so the program's set-up holds there too.

All of a handler's processes write to one socket, which keeps each packet whole. They wait if it is full.
"""

import io
import json
import logging
import os
import socket
import struct
import threading
from collections import deque
from types import FunctionType, ModuleType
from typing import NamedTuple

from tallyhouse.errors import Invalid
from tallyhouse.worker.isolation.pickling import globals_of, is_imported, module_of
from tallyhouse.worker.isolation.reach import Reach
from tallyhouse.worker.process import log, private

_PACKET_BYTES = 1 << 15
_HEADER = struct.Struct("<i?")  # the sender's pid, and whether the record ends here


class Setting(NamedTuple):
    level: int
    propagate: bool
    disabled: bool
    handled_from: int | None  # the lowest level of the logger's handlers, if it has any


class Setup(NamedTuple):
    loggers: dict[str, Setting]
    disabled_to: int
    level_names: dict[str, int]


class Listener:
    """In the worker. It keeps to the present handlers, since later hooks run in each process too."""

    def __init__(self) -> None:
        known = [logging.root, *logging.root.manager.loggerDict.copy().values()]
        loggers = {each.name: each for each in known if isinstance(each, logging.Logger)}
        self._handlers = {name: list(each.handlers) for name, each in loggers.items()}
        settings = {name: _setting(each) for name, each in loggers.items()}
        self.setup = Setup(settings, logging.root.manager.disable, logging.getLevelNamesMapping())
        self._socket, self.theirs = map(private, socket.socketpair(type=socket.SOCK_SEQPACKET))
        self._socket.settimeout(None)  # the program may have set a default
        self.theirs.settimeout(None)
        self._thread = threading.Thread(target=self._main, name="tallyhouse-logs", daemon=True)
        self._thread.start()

    def close(self, wait_s: float) -> None:
        self.theirs.shutdown(socket.SHUT_WR)
        self.theirs.close()
        self._thread.join(wait_s)

    def _main(self) -> None:
        begun: dict[int, bytes] = {}
        with self._socket:
            while packet := self._socket.recv(_HEADER.size + _PACKET_BYTES):
                pid, is_last = _HEADER.unpack_from(packet)
                begun[pid] = begun.get(pid, b"") + packet[_HEADER.size :]
                try:
                    if is_last:
                        self._handle(*json.loads(begun.pop(pid)))
                except Exception:
                    log.exception("a record from an isolated handler could not be logged")

    def _handle(self, logger: str, fields: dict[str, object]) -> None:
        record = logging.makeLogRecord(fields)
        if passed := logging.getLogger(record.name).filter(record):
            for handler in self._handlers[logger]:
                if record.levelno >= handler.level:
                    handler.handle(passed if isinstance(passed, logging.LogRecord) else record)


def out_of_sight(reach: Reach, own: dict[str, ModuleType]) -> list[str]:
    """The worker's handlers that may collect records where an isolated handler would look for them."""
    found = []
    for logger in [logging.root, *logging.root.manager.loggerDict.copy().values()]:
        for each in getattr(logger, "handlers", ()):
            what = f"the {type(each).__name__} of the logger {getattr(logger, 'name', '')!r}"
            if type(stream := getattr(each, "stream", None)) is io.StringIO and id(stream) in reach.objects:
                raise Invalid(
                    f"it uses the text that {what} collects, and records go only to the worker's. Add that "
                    "handler in a hook with @worker.on_start(per_process=True)"
                )
            if (home := module_of(type(each))) in own or not is_imported(home):
                held = [*vars(each).values(), *_variables_of(type(each).emit)]
                if any(type(one) in (list, deque) and id(one) in reach.objects for one in held):
                    found.append(what)
    return found


def _variables_of(method: object) -> list[object]:
    return list(globals_of(method).values()) if type(method) is FunctionType else []


def _setting(logger: logging.Logger) -> Setting:
    never = logging.CRITICAL + 1
    levels = [never if type(each) is logging.NullHandler else each.level for each in logger.handlers]
    return Setting(logger.level, logger.propagate, logger.disabled, min(levels, default=None))


def follow(setup: Setup, descriptor: int) -> None:
    """In a process. Handlers that its imports have added are dropped, since the worker has the same."""
    logging.disable(setup.disabled_to)
    for name, level in setup.level_names.items():
        if name not in logging.getLevelNamesMapping():
            logging.addLevelName(level, name)
    sending = logging.Handler()  # for its lock, which a fork renews
    for name, setting in setup.loggers.items():
        logger = logging.getLogger(name)
        logger.setLevel(setting.level)
        logger.propagate, logger.disabled, logger.handlers = setting.propagate, setting.disabled, []
        if setting.handled_from is not None:
            logger.addHandler(_Sender(name, setting.handled_from, descriptor, sending))


class _Sender(logging.Handler):
    def __init__(self, logger: str, level: int, descriptor: int, sending: logging.Handler) -> None:
        super().__init__(level)
        self._logger, self._descriptor, self._sending = logger, descriptor, sending

    def emit(self, record: logging.LogRecord) -> None:
        self._sending.acquire()
        try:
            fields = vars(record) | {"args": None, "exc_info": None}
            if record.args or not isinstance(record.msg, dict):
                fields["msg"] = record.getMessage()
            if record.exc_info:
                fields["exc_text"] = logging.Formatter().formatException(record.exc_info)
            data = json.dumps([self._logger, fields], default=str, skipkeys=True).encode()
            for at in range(0, len(data), _PACKET_BYTES):
                end = at + _PACKET_BYTES
                os.write(self._descriptor, _HEADER.pack(os.getpid(), end >= len(data)) + data[at:end])
        except Exception:
            self.handleError(record)
        finally:
            self._sending.release()
