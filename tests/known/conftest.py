from tests.client.conftest import client, crew, shared  # noqa: F401
from tests.client.test_questions import release  # noqa: F401
from tests.worker.conftest import gateway, profile  # noqa: F401
