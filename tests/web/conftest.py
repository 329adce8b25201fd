import pytest

from tests.client.conftest import client, crew, shared  # noqa: F401
from tests.web.api import Api


@pytest.fixture
def api(shared):  # noqa: F811
    return Api(shared)
