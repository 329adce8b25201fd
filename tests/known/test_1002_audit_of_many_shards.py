import asyncio
from unittest.mock import AsyncMock, Mock

from msgspec.msgpack import encode

from tallyhouse import limits
from tallyhouse.front.audit import read_audit
from tallyhouse.model.audit import AuditEvent
from tallyhouse.wire.api import ReadAudit
from tests.catalog.test_layout import founded
from tests.known.symptom import known, shows


@known("the audit log is read in one reply")
def test_a_reply_with_the_full_logs_of_many_shards_fits_a_frame():
    log = [AuditEvent(float(n), "token", "created", "j" * limits.NAME_CHARS, job=n) for n in range(2048)]
    router = Mock(view=AsyncMock(return_value=founded("abc", 200)), leader=AsyncMock(return_value=log))
    size = len(encode(asyncio.run(read_audit(router, ReadAudit(limit=10**6), None))))
    shows(size > limits.LINK_FRAME_BYTES)
