"""The prompt loop of `stickymoe chat`."""

import asyncio
import contextlib
import importlib
import os
import re
import signal
import sys
import termios
import tty
from collections.abc import Iterator, Sequence

import typer
from msgspec.structs import replace

from stickymoe.client import ClusterClient, ConnectionFailedError, NodeClient, create_session
from stickymoe.errors import NotFoundError, ServiceError, UsageError
from stickymoe.schema import TokenEvent, TurnRequest

PROMPT = "> "
EXIT_COMMANDS = ("/exit", "/quit")
HEALTH_TIMEOUT_S = 2.0
MAX_CANONICAL_LINE_BYTES = 4095

_CONTROL_CHARACTERS = re.compile(r"[\x00-\x08\x0b-\x1f\x7f-\x9f]")


def write_text(text: str) -> None:
    """Write dialogue text to stdout, replacing characters that a terminal would interpret."""
    print(_CONTROL_CHARACTERS.sub("\ufffd", text), end="", flush=True)


def write_notice(text: str) -> None:
    typer.secho(f"[{text}]", dim=True, err=True)


class ReplyPrinter:
    """Prints a streamed reply once, also if a retry streams it again from its start."""

    def __init__(self) -> None:
        self._printed_text = ""
        self._attempt_text = ""
        self._has_retried = False

    def add_token(self, event: TokenEvent) -> None:
        self._attempt_text += event.text
        if not self._printed_text.startswith(self._attempt_text):
            self.print_reply(self._attempt_text)

    def restart_reply(self, error: Exception) -> None:
        if not self._printed_text and not self._has_retried:
            write_notice(f"retrying: {error}")
        self._attempt_text = ""
        self._has_retried = True

    def print_reply(self, text: str) -> None:
        """Print the part of `text` that is not yet on the screen."""
        if not text.startswith(self._printed_text):
            print()
            write_notice("the text above was not saved; the reply follows")
            self._printed_text = ""
        write_text(text[len(self._printed_text) :])
        self._printed_text = text


class ChatSession:
    """One dialogue, read from stdin. `template` supplies every request field but the message."""

    def __init__(
        self, urls: Sequence[str], api_key: str, dialogue_id: str, template: TurnRequest
    ) -> None:
        self._urls = urls
        self._api_key = api_key
        self._dialogue_id = dialogue_id
        self._template = template
        self._turn_count = 0
        self._is_outcome_unknown = False

    def run_prompt_loop(self) -> None:
        """Chat until the end of input. Without a terminal, the first error ends the session."""
        resources = contextlib.AsyncExitStack()
        with _disable_canonical_mode(), asyncio.Runner() as runner:
            try:
                client = runner.run(self._open_client(resources))
                while (message := _read_message()) is not None:
                    try:
                        runner.run(self._send_message(client, message))
                    except (ServiceError, ConnectionFailedError, KeyboardInterrupt) as error:
                        if not sys.stdin.isatty():
                            raise
                        print()
                        write_notice(str(error) or "cancelled")
            except (ServiceError, ConnectionFailedError) as error:
                raise UsageError(str(error)) from None
            except UnicodeError as error:
                raise UsageError(f"input and output must be UTF-8 text: {error}") from None
            finally:
                runner.run(resources.aclose())

    async def _open_client(self, resources: contextlib.AsyncExitStack) -> ClusterClient:
        session = await resources.enter_async_context(create_session())
        for index, url in enumerate(self._urls):
            if await NodeClient(session, url, self._api_key, HEALTH_TIMEOUT_S).is_ready():
                urls = [*self._urls[index:], *self._urls[:index]]
                client = ClusterClient(session, urls, self._api_key)
                await self._print_unseen_turns(client)
                write_notice(f"dialogue {self._dialogue_id}; Ctrl-C cancels a reply, Ctrl-D exits")
                return client
        raise UsageError(f"no node is ready, {self._urls[0]} included: see `stickymoe status`")

    async def _print_unseen_turns(self, client: ClusterClient) -> None:
        with contextlib.suppress(NotFoundError):
            turns = (await client.get_dialogue(self._dialogue_id, self._turn_count - 1)).turns
            for turn in turns:
                write_text(f"{PROMPT}{turn.message}\n{turn.reply}\n")
            self._turn_count += len(turns)

    async def _send_message(self, client: ClusterClient, message: str) -> None:
        if self._is_outcome_unknown:  # A cancelled or failed turn may have been saved.
            await self._print_unseen_turns(client)
        system = self._template.system if self._turn_count == 0 else None
        request = replace(self._template, message=message, system=system)
        printer = ReplyPrinter()
        self._is_outcome_unknown = True
        turn = await client.put_turn(
            self._dialogue_id, self._turn_count, request, printer.add_token, printer.restart_reply
        )
        self._is_outcome_unknown = False
        self._turn_count += 1
        printer.print_reply(turn.reply + "\n")
        write_notice(
            f"turn {turn.index}: {turn.usage.completion_tokens} tokens ({turn.finish_reason}), "
            f"home {turn.home}, saved on {', '.join(turn.saved_on)}"
        )


@contextlib.contextmanager
def _disable_canonical_mode() -> Iterator[None]:
    """In that mode, a terminal truncates a line that arrives during a reply to 4,095 bytes."""
    with contextlib.ExitStack() as stack:
        if _uses_readline():
            # Stops a background job until `fg`. Until then, the modes are the shell's own.
            termios.tcdrain(sys.stdin)
            attributes = termios.tcgetattr(sys.stdin)
            stack.callback(termios.tcsetattr, sys.stdin, termios.TCSANOW, attributes)
            _clear_local_flags(termios.ICANON)
            stack.enter_context(_clear_flags_on_resume(termios.ICANON))
        yield


def _uses_readline() -> bool:
    """`input` uses readline, which then edits and echoes the line, only if both are terminals."""
    return sys.stdin.isatty() and sys.stdout.isatty()


@contextlib.contextmanager
def _clear_flags_on_resume(flags: int) -> Iterator[None]:
    """A shell restores canonical mode and echo when it suspends this process."""
    with contextlib.ExitStack() as stack:
        if _uses_readline():
            previous_handler = signal.signal(signal.SIGCONT, lambda *_: _clear_local_flags(flags))
            stack.callback(signal.signal, signal.SIGCONT, previous_handler)
        yield


def _clear_local_flags(flags: int) -> None:
    attributes = termios.tcgetattr(sys.stdin)
    attributes[tty.LFLAG] &= ~flags
    # A background job stops in this call. The next SIGCONT interrupts it, and runs this again.
    with contextlib.suppress(termios.error):
        termios.tcsetattr(sys.stdin, termios.TCSANOW, attributes)


def _read_message() -> str | None:
    """Return the next line that is not blank, or None to end the session."""
    is_interactive = sys.stdin.isatty()
    if is_interactive:
        with contextlib.suppress(ImportError):
            readline = importlib.import_module("readline")  # Also for lines over 4,096 bytes.
            readline.parse_and_bind("set enable-bracketed-paste on")  # Keeps pasted lines together.
    message = ""
    try:
        while not message.strip():
            with _clear_flags_on_resume(termios.ICANON | termios.ECHO):
                message = input(PROMPT if is_interactive else "").removesuffix("\r")
            is_canonical = is_interactive and not sys.stdout.isatty()
            if is_canonical and len(os.fsencode(message)) >= MAX_CANONICAL_LINE_BYTES:
                write_notice(f"not sent: the terminal cut it to {MAX_CANONICAL_LINE_BYTES} bytes")
                message = ""
    except EOFError:
        if is_interactive:
            print()
        return None
    return None if is_interactive and message.strip() in EXIT_COMMANDS else message
