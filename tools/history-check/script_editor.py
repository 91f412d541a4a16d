"""Changes Sieve scripts through ManageSieve while mail arrives."""

import argparse
import asyncio
import base64
import time
from collections.abc import Coroutine
from random import Random

from clients import Recorder, ReplyError
from messages import TOPICS
from sessions import POLL_TIMEOUT_SECONDS, SessionFactory

FILTERED_TOPIC = TOPICS[0]
SCRIPT = f'require ["body", "fileinto"]; if body :contains "{FILTERED_TOPIC} follows" {{ fileinto "Junk"; }}'
MAX_EDIT_INTERVAL_SECONDS = 4.0


class ScriptEditor(SessionFactory):
    """One third of the mailboxes always has one of two equivalent scripts active, and one third has it at times."""

    def __init__(self, options: argparse.Namespace, record_event: Recorder) -> None:
        super().__init__(options, record_event)
        self.random = Random(options.first_mailbox)
        mailboxes = [self.format_mailbox(index) for index in range(options.mailboxes if options.scripts else 0)]
        self.filtered_mailboxes = mailboxes[0::3]
        self.toggled_mailboxes = mailboxes[1::3]

    async def activate_script(self, node: int, mailbox: str, name: str) -> None:
        """An empty `name` deactivates the script."""
        credentials = base64.b64encode(f"\0{mailbox}\0{self.cluster['imap_password']}".encode()).decode()
        commands = [f'AUTHENTICATE "PLAIN" "{credentials}"', f'SETACTIVE "{name}"']
        if name:
            commands.insert(1, f'PUTSCRIPT "{name}" {{{len(SCRIPT)}+}}\r\n{SCRIPT}')
        async with self.connect_node(node, "managesieve") as connection:
            connection.write_lines(*commands)
            for _ in ["greeting", *commands]:
                while (line := await connection.read_line()).startswith('"'):
                    pass
                if not line.startswith("OK"):
                    raise ReplyError(line)

    async def activate_scripts(self) -> None:
        for mailbox in self.filtered_mailboxes:
            await self.activate_script(self.random.choice(list(self.nodes)), mailbox, "a")

    async def run_editor(self, mailbox: str, names: list[str], deadline: float) -> None:
        while time.time() < deadline:
            node = self.random.choice(list(self.nodes))
            async with self.record_failures(node), asyncio.timeout(POLL_TIMEOUT_SECONDS):
                await self.activate_script(node, mailbox, self.random.choice(names))
            await asyncio.sleep(self.random.uniform(0, MAX_EDIT_INTERVAL_SECONDS))

    def list_clients(self, deadline: float) -> list[Coroutine[None, None, None]]:
        editors = [self.run_editor(mailbox, ["a", "b"], deadline) for mailbox in self.filtered_mailboxes]
        return editors + [self.run_editor(mailbox, ["a", ""], deadline) for mailbox in self.toggled_mailboxes]
