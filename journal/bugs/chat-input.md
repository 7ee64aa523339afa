# `chat` truncated or dropped input

**Found** by a tester; the testers and developers are models. A 6,000-character line pasted during a reply was
saved as 4,095. A piped `/exit` dropped the later lines, and a key with a CR gave a traceback.

**Cause.** readline leaves the terminal's canonical mode only inside `input`. Commands were also read from
pipes.

**Fix.** Canonical mode is off for the whole chat. With stdout redirected there is no readline to edit the
line, so a cut line is refused instead. Pipes have no commands, and the key is stripped.

A tester showed that Ctrl-Z and `fg` restored canonical mode, so SIGCONT clears it again. Another showed that
this crashed after `bg`, because the SIGCONT of `fg` interrupts the stopped `tcsetattr`. That error is now ignored. Skipping the
call in the background would not do: bash sends no SIGCONT for the `fg` of a running job.

Two echo faults remained. After Ctrl-Z and `fg` at the prompt, the terminal and readline both echoed, so SIGCONT now
clears `ECHO` too while readline reads. After `chat &`, the chat had copied the modes of the shell's own prompt, without
`ECHO`. It now calls `tcdrain` first, which stops a background job until `fg`.

**Cost.** A script that ended its input with `/exit` now sends it as a message.

**Test.** `tests/cluster/test_chat_input.py`.
