import json

from stickymoe.model.history_file import parse_history_lines
from stickymoe.schema import CompleteEvent, Turn, TurnRequest


def test_every_other_field_of_a_request_or_a_complete_event_is_copied():
    names = {*TurnRequest.__struct_fields__, *CompleteEvent.__struct_fields__}
    fields = dict.fromkeys(names - set(Turn.__struct_fields__), "value") | {"message": "hello"}
    (line,) = parse_history_lines([json.dumps({"turns": [fields]}).encode()])
    (output,) = json.loads(line.encode_with_outputs(line.turns))["turns"]
    assert output.items() >= fields.items()
