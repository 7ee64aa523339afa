"""Converts an output format, `tool_choice` and strict tools to a grammar."""

import reprlib
from typing import Literal

from msgspec import Struct

from stickymoe.api.openai.tools import Function, Tool, Tools
from stickymoe.errors import InvalidRequestError
from stickymoe.model.grammar import build_grammar, build_json_rule

_NO_PARAMETERS: dict[str, object] = {"additionalProperties": False}


class JsonSchema(Struct, kw_only=True, omit_defaults=True, forbid_unknown_fields=True):
    name: str | None = None
    description: str | None = None
    schema: dict[str, object] | None = None
    strict: bool | None = None


class OutputFormat(JsonSchema, kw_only=True):
    """Chat completions nest the schema's fields, and responses do not."""

    type: Literal["text", "json_object", "json_schema"]
    json_schema: JsonSchema | None = None

    def __post_init__(self) -> None:
        if (self.type == "json_schema") != ((self.json_schema or self).schema is not None):
            raise ValueError("type='json_schema', and no other, requires schema")

    def to_rule(self) -> str | None:
        fields = self.json_schema or self
        schema = {"type": "object"} if self.type == "json_object" else fields.schema
        return None if schema is None else build_json_rule(schema, bool(fields.strict))


class AllowedTools(Struct, kw_only=True):
    mode: Literal["auto", "required"] | None = None
    tools: Tools = []


class ToolChoice(AllowedTools, kw_only=True, omit_defaults=True):
    """Chat completions nest the fields of either type, and responses do not."""

    type: Literal["function", "allowed_tools"]
    name: str = ""
    function: Function | None = None
    allowed_tools: AllowedTools | None = None


AnyToolChoice = Literal["auto", "none", "required"] | ToolChoice


def build_request_grammar(
    output_format: OutputFormat | None,
    tools: list[Tool],
    choice: AnyToolChoice,
    allows_parallel_calls: bool,
) -> tuple[str, bool]:
    """Return `grammar` and `has_optional_calls` of `Decoding`. Raises InvalidRequestError."""
    functions = {item.name: item for item in map(Tool.get_function, tools) if choice != "none"}
    names, requires_call = list(functions), choice == "required"
    if isinstance(choice, ToolChoice) and choice.type == "function":
        names, requires_call = [(choice.function or choice).name], True
        allows_parallel_calls = False
    elif isinstance(choice, ToolChoice):
        allowed = choice.allowed_tools or choice
        names = [tool.get_function().name for tool in allowed.tools]
        requires_call = allowed.mode == "required"
    if (choice not in ("auto", "none") and not names) or not functions.keys() >= set(names):
        value = reprlib.repr(choice if isinstance(choice, str) else names)
        raise InvalidRequestError(f"tool_choice={value} needs a matching function in tools")
    constrains_calls = bool(names) and (
        choice != "auto"
        or not allows_parallel_calls
        or any(function.strict for function in functions.values())
    )
    reply_rule = output_format.to_rule() if output_format else None
    if reply_rule is None and not constrains_calls:
        return "", False
    argument_rules = {name: _build_argument_rule(functions[name]) for name in names}
    grammar = build_grammar(reply_rule, argument_rules, requires_call, allows_parallel_calls)
    return grammar, bool(reply_rule and names and not requires_call)


def _build_argument_rule(function: Function) -> str:
    schema = (function.parameters or _NO_PARAMETERS) | {"type": "object"}
    return build_json_rule(schema, bool(function.strict))
