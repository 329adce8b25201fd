"""Has the compiler check each layout and constant that stands both in C and in Python."""

import re
import shlex
import subprocess
import sysconfig

import numpy as np
import pytest

from tallyhouse import limits, values
from tallyhouse.drill import records
from tallyhouse.gateway import core, outbox
from tallyhouse.gateway.presence import census, leases, relays, roster
from tallyhouse.gateway.seating import assignment, dispatch
from tallyhouse.model import outcome, seal
from tallyhouse.relay import workers
from tallyhouse.rounds.leading.closing import verdict_rules
from tallyhouse.rounds.leading.seating import unacknowledged
from tallyhouse.rounds.replicated import run_rules
from tallyhouse.wire import frames, mesh, relay, seat_times, spans, worker
from tallyhouse.wire.census import QUIET
from tallyhouse.wire.transport import tray
from tests.test_layers import SOURCE


def equal(owner, names, prefix=""):
    return [f"{prefix}{name} == {int(getattr(owner, name))}" for name in names.split()]


def laid_out(type_, dtype, names=""):
    """`names` are C's for the fields, where they differ."""
    facts = [f"sizeof({type_}) == {dtype.itemsize}"]
    for name, (field, offset) in zip(names.split() or dtype.names, dtype.fields.values(), strict=True):
        size = f"sizeof((({type_} *)0)->{name})"
        facts.append(f"offsetof({type_}, {name}) == {offset} && {size} == {field.itemsize}")
    return facts


def packed(layout):
    return np.dtype(",".join(layout.format.removeprefix("<")))


CODES = re.findall(r"#define (\w+)", (SOURCE / "model/outcome.h").read_text())
FACTS = {
    "rounds/leading/seating/_unacknowledged.c": [
        *laid_out("Dated", seat_times.DATED),
        *laid_out("Holder", mesh.HOLDER),
        *laid_out("Recipient", unacknowledged.RECIPIENT),
    ],
    "wire/mesh.h": [
        *equal(values, "FLOAT INT BLOB", "KIND_"),
        *equal(worker, "ERROR ABSTAINED HELD RELEASED RETRYING", "KIND_"),
        *laid_out("Result", mesh.RESULT, "origin worker word seat kind connection"),
    ],
    "wire/worker.h": [
        *equal(worker, "BEAT NUMBERS VALUES DRAIN TASKS OUTCOMES FRAME_ROWS RETRYING_BYTES"),
        *laid_out("Header", packed(frames.HEADER), "size kind count"),
        f"sizeof(Ticket) == {worker.TICKET_BYTES} && sizeof(Row) == {worker.ROW_BYTES}",
    ],
    "wire/relay.h": [
        *equal(relay, "LINK JOIN LEAVE STATE ROWS PING TELL OFFERS ANSWERS PULSE"),
        *equal(relay, "WELCOMED READY LIVE DRAINING LONGEST_PROMISE_S BURST_WRITES BULKY_BYTES"),
        f"SILENCE_UNITS_PER_S == {round(1 / relay.SILENCE_UNIT_S)} && LINK_OFFERS >= {dispatch.STACK}",
        *laid_out("StateHead", packed(relay.STATE_HEAD), "stamp within busy"),
        *laid_out("WorkerState", packed(relay.WORKER_STATE), "done received silence flags"),
        *laid_out("OfferHead", packed(relay.OFFER_HEAD), "size due_ms"),
        *laid_out("Pulse", packed(relay.PULSE_BODY), "clock tick gather within taken"),
        f"sizeof(Sent) == {relay.SENT.size} && sizeof(LinkTask) == {relay.TASK.size}",
        f"sizeof(Answer) == {relay.ANSWER.size}",
    ],
    "gateway/presence/_relays.c": [
        *laid_out("Link", relays.LINK),
        *laid_out("Route", relays.ROUTE),
        f"FIELDS_BEFORE_START == {worker.Offer.__struct_fields__.index('start_ms')}",
        f"LINK_WORKERS == {limits.RELAY_WORKERS + 1} && FRAME_BYTES == {limits.WORKER_FRAME_BYTES}",
    ],
    "gateway/presence/_scans.c": [
        *equal(leases, "CONNECTION_BITS"),
        *laid_out("Quiet", QUIET),
        *laid_out("Away", packed(mesh.AWAY), "worker since"),
        f"CONNECTIONS >= {core.CONNECTIONS} && ZONES >= {roster.ZONES}",
        f"SPANS == {len(mesh.UNHEARD_SPANS_S)}",
        f"DEPTHS == {len(mesh.ROOM_DEPTHS)} && DEEPEST == {mesh.ROOM_DEPTHS[-1]}",
        f"DIRECT == {census._DIRECT} && RELAYED == {census._RELAYED}",
    ],
    "gateway/seating/_holds.c": [f"8 * HOLD_COLUMNS == {assignment.HOLD_BYTES}"],
    "relay/_tasks.c": laid_out("Worker", workers.WORKER),
    "wire/tray.h": [
        *equal(tray, "PAGE_BYTES RING_BYTES"),
        f"sizeof(Tray) == PAGE_BYTES && offsetof(Tray, ring) == {tray.PAGE_BYTES - tray.RING_BYTES}",
        *(
            f"offsetof(Tray, {name}) == {4 * getattr(tray, name.upper())}"
            for name in ("put", "sent", "taken", "read", "is_watched")
        ),
    ],
    "wire/spans.h": laid_out("Span", packed(spans.SPAN), "connection start stop"),
    "model/outcome.h": [
        f"{name} == {int(getattr(outcome, name, 0) or outcome.Code[name])}" for name in CODES
    ],
    "rounds/leading/closing/_verdicts.c": [
        *equal(verdict_rules, "ERRORS_LOOKED_AT ARRIVAL_BINS"),
        f"sizeof(Run) == {run_rules.RUN.size} && sizeof(Row) == {run_rules.ROW.size}",
    ],
    "aggregates/_encoded.c": equal(
        values, "MAX_DEPTH MAX_INT_BYTES EXT_ARRAY EXT_BIG_INT EXT_SCORED EXT_WEIGHTED"
    ),
    "model/_packing.c": [
        *equal(seal, "SERIAL_BITS"),
        *laid_out("Row", seal.CONTRIBUTOR, "first second worker"),
    ],
    "gateway/_mail.c": [
        *laid_out("Given", outbox.GIVEN),
        f"MOST_OFFERS >= {dispatch.STACK}",
        f"1 << 8 * sizeof(((Result *)0)->connection) >= {core.CONNECTIONS}",
    ],
    "drill/_desk.c": [
        *equal(records, "FAILED WRONG_INPUT"),
        f"FLOAT_KIND == {values.FLOAT}",
        *laid_out("Record", records.TASK),
        *equal(worker, "HURRY"),
    ],
}


@pytest.mark.parametrize("name", FACTS)
def test_c_agrees_with_python(name):
    lines = [f'#include "{SOURCE / name}"', "#include <stddef.h>"]
    lines += [f'_Static_assert({fact}, "{fact}");' for fact in FACTS[name]]
    compiler = shlex.split(sysconfig.get_config_var("CC"))
    command = [*compiler, "-fsyntax-only", "-I", sysconfig.get_path("include"), "-x", "c", "-"]
    subprocess.run(command, input="\n".join(lines), text=True, check=True)
