import pytest

from tests.support.dialogue_cluster import cluster  # noqa: F401
from tests.support.openai_clients import TurnSender


@pytest.fixture(params=["chat", "responses"])
def endpoint(request):
    return request.param


@pytest.fixture(params=[True, False], ids=["streamed", "unstreamed"])
def sender(request, endpoint):
    return TurnSender(endpoint, is_streamed=request.param)


@pytest.fixture
def streaming_sender(endpoint):
    return TurnSender(endpoint, is_streamed=True)
