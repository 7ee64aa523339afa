import numpy as np
import pytest

from stickymoe.bench.load.templates import generate_template_text, prepare_templates
from stickymoe.engine import history_templates
from tests.support.engines import MODEL, assert_matches_reference, create_request, start_engines

TEMPLATE_BYTES = 300


@pytest.fixture(scope="module")
def template_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("cache") / "templates"
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(history_templates, "get_template_directory", lambda model: directory)
        yield prepare_templates(MODEL, TEMPLATE_BYTES)


async def test_templates_serve_only_their_prefixes_and_keep_replies_exact(
    template_directory, tmp_path, monkeypatch
):
    monkeypatch.setenv(history_templates.ENABLING_VARIABLE, "1")
    template_ids = np.load(template_directory / "3.ids.npy")
    assert generate_template_text(3)[:100].encode() in template_ids.astype(np.uint8).tobytes()
    async with start_engines(tmp_path) as nodes:
        cases = (10, 1, 0), (256, 1, 256), (270, 1, 270), (280, 5, 0)
        for matching_count, other_count, expected_count in cases:
            history = template_ids[:matching_count]
            request = create_request(f"key-{matching_count}", other_count, history)
            result = await nodes[0].generate(request)
            assert result.num_cached_tokens == expected_count
            assert_matches_reference(request, result)


async def test_templates_are_off_by_default(template_directory, tmp_path):
    request = create_request("key", 1, np.load(template_directory / "0.ids.npy")[:100])
    async with start_engines(tmp_path) as nodes:
        assert (await nodes[0].generate(request)).num_cached_tokens == 0
