import json
import logging
from pathlib import Path

from stickymoe.cluster.json_logging import JsonFormatter


def test_record_is_one_json_line_with_extra_fields_and_traceback(caplog):
    extra = {"path": Path("/data"), "node": "peer", "count": 3}
    logging.getLogger("stickymoe.test").error("a\n%s", "b", extra=extra, exc_info=OSError("full"))
    line = JsonFormatter("edge-1-0").format(caplog.records[0])
    entry = json.loads(line)
    assert "\n" not in line and entry.pop("time")
    assert entry == {
        "level": "error",
        "node": "edge-1-0",
        "logger": "stickymoe.test",
        "message": "a\nb",
        "path": "/data",
        "extra_node": "peer",
        "count": 3,
        "exception": "OSError: full",
    }
