"""A client that changes mailboxes of its own, one command at a time, and records a snapshot after each."""

import argparse
import asyncio
import contextlib
import itertools
import re
import time
from collections.abc import Iterator
from datetime import datetime
from random import Random

from clients import ImapClient, Recorder, ReplyError, SmtpClient
from history import FOLDERS, MAX_UID, Command, Message, Snapshot
from maildir import SAMPLE_NAME, SAMPLE_UID_VALIDITIES
from messages import TOPICS, compute_digest
from sessions import AUDIT_TIMEOUT_SECONDS, POLL_TIMEOUT_SECONDS, REQUEST_TIMEOUT_SECONDS, SessionFactory

COMMANDS_PER_MAILBOX = 12
MAX_COMMAND_DELAY_SECONDS = 0.5
FOLDER_NAMES = ("A", "B", "C", "A/Child", "B/Child")
COMMAND_FORMATS = {
    "create": "CREATE {target}",
    "rename": "RENAME {source} {target}",
    "delete": "DELETE {source}",
    "copy": "UID COPY {low_uid}:{high_uid} {target}",
    "move": "UID MOVE {low_uid}:{high_uid} {target}",
    "flag": "UID STORE {low_uid}:{high_uid} FLAGS.SILENT (\\Deleted)",
    "expunge": "UID EXPUNGE {low_uid}:{high_uid}",
}


def find_value(pattern: str, text: str) -> str:
    return match[1] if (match := re.search(pattern, text)) else ""


@contextlib.contextmanager
def record_reply(command: Command) -> Iterator[None]:
    command.reply = ""
    try:
        yield
    except ReplyError as error:
        command.reply = str(error)
        raise
    command.reply = "OK"


async def read_response(client: ImapClient, command: str) -> str:
    return "\n".join(line for line, _ in await client.run_command(command))


async def read_folder(client: ImapClient, folder: str, snapshot: Snapshot) -> None:
    response = await read_response(client, f"EXAMINE {folder}")
    snapshot.uid_validities[folder] = int(find_value(r"UIDVALIDITY (\d+)", response))
    items = "FLAGS INTERNALDATE" + (" BODY.PEEK[]" if snapshot.is_final else "")
    for line, body in await client.run_command(f"UID FETCH 1:{MAX_UID} ({items})"):
        if date := find_value(r'INTERNALDATE " ?(.*?)"', line):
            seconds = int(datetime.strptime(date, "%d-%b-%Y %H:%M:%S %z").timestamp())
            flags = sorted(set(find_value(r"FLAGS \((.*?)\)", line).split()) - {"\\Recent"})
            snapshot.messages.append(Message(folder, int(find_value(r"UID (\d+)", line)), seconds, " ".join(flags)))
            if snapshot.is_final:
                snapshot.digests.append((seconds, compute_digest(body)))
    response = await read_response(client, f"UID SEARCH BODY {TOPICS[0]}")
    snapshot.search_hits[folder] = [int(uid) for uid in find_value(r"\* SEARCH(.*)", response).split()]


class IdleSession:
    """Counts the messages of INBOX from the responses to one IDLE command."""

    def __init__(self, client: ImapClient) -> None:
        self.client = client
        self.message_count = 0

    async def start_idle(self) -> None:
        self.message_count = int(find_value(r"(\d+) EXISTS", await read_response(self.client, "EXAMINE INBOX")))
        self.client.connection.write_lines("tag IDLE")

    async def wait_for_count(self, expected_count: int) -> bool:
        """Returns False if the notification is missing although the session still answers DONE."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(REQUEST_TIMEOUT_SECONDS):
                while self.message_count != expected_count:
                    if (line := await self.client.connection.read_line()).startswith("tag "):
                        raise ReplyError(f"IDLE: {line}")
                    self.message_count = int(find_value(r"(\d+) EXISTS", line) or self.message_count)
                    self.message_count -= line.endswith(" EXPUNGE")
                return True
        self.client.connection.write_lines("DONE")
        await asyncio.wait_for(self.client.connection.read_line(), POLL_TIMEOUT_SECONDS)
        return False


class SingleWriter(SessionFactory):
    """A command without an OK can take effect at any later time, so it is the last one of its mailbox."""

    def __init__(self, options: argparse.Namespace, writer_index: int, record_event: Recorder) -> None:
        super().__init__(options, record_event)
        self.random = Random(f"{options.first_mailbox}.{writer_index}")
        first_index = options.mailboxes + options.cached_mailboxes + writer_index
        self.mailbox_indexes = itertools.count(first_index, options.single_writers)
        self.mailboxes: list[str] = []
        self.deadline = time.time() + options.seconds

    def select_node(self) -> int:
        return self.random.choice(list(self.nodes))

    def allocate_mailbox(self) -> str:
        self.mailboxes.append(self.format_mailbox(next(self.mailbox_indexes)))
        return self.mailboxes[-1]

    def create_command(self, snapshot: Snapshot) -> Command:
        """Imported folders are never renamed or deleted, because a delayed import would create them again."""
        mailbox, folders = snapshot.mailbox, list(snapshot.uid_validities)
        source = self.random.choice([message.folder for message in snapshot.messages] or folders)
        target = self.random.choice([folder for folder in folders if folder != source])
        uids = [message.uid for message in snapshot.messages if message.folder == source] or [1]
        low_uid, *_, high_uid = sorted(self.random.choices(uids, k=5))
        commands = [Command(kind, mailbox, source, target, low_uid, high_uid) for kind in ("copy", "move")] * 3
        commands += [Command(kind, mailbox, source, "", low_uid, high_uid) for kind in ("flag", "expunge")]
        commands.append(Command("import", mailbox))
        if unused_names := [name for name in FOLDER_NAMES if name not in folders]:
            commands += [Command("create", mailbox, "", self.random.choice(unused_names))] * 3
        for folder in sorted(set(folders).difference(FOLDERS, SAMPLE_UID_VALIDITIES)):
            commands.append(Command("rename", mailbox, folder, f"Renamed{self.random.getrandbits(32)}"))
            commands.append(Command("delete", mailbox, folder))
        return self.random.choice(commands)

    async def run_transfer(self, command: Command) -> None:
        """Resumes an import through any node, and an export through the node that has its files."""
        command.node, command.start = self.select_node(), time.time()
        maildir = command.source or SAMPLE_NAME
        while time.time() < command.start + AUDIT_TIMEOUT_SECONDS:
            async with self.record_failures(command.node):
                with record_reply(command):
                    if command.kind == "restore":
                        await asyncio.to_thread(self.transfer_mailbox, command.node, "export", command.source, maildir)
                    uid_validity = "keep" if command.kind == "import" else "auto"
                    await asyncio.to_thread(
                        self.transfer_mailbox, command.node, "import", command.mailbox, maildir, uid_validity
                    )
                return
            if command.kind == "import":
                command.node = self.select_node()

    async def run_imap_command(self, command: Command) -> None:
        while not command.start and time.time() < self.deadline:
            node = command.node = self.select_node()
            async with self.record_failures(node), self.open_session(node, command.mailbox) as client:
                async with asyncio.timeout(REQUEST_TIMEOUT_SECONDS):
                    if (text := COMMAND_FORMATS[command.kind].format_map(vars(command))).startswith("UID"):
                        await client.run_command(f"SELECT {command.source}")
                    # A fault during this delay affects the command instead of the login.
                    await asyncio.sleep(self.random.uniform(0, MAX_COMMAND_DELAY_SECONDS))
                    command.start = time.time()
                    with record_reply(command):
                        command.copied_uids = find_value(r"\[COPYUID (.*?)]", await read_response(client, text))

    async def run_command(self, command: Command) -> Snapshot | None:
        """Returns the state after an OK. The caller completes and records it."""
        await (self.run_imap_command if command.kind in COMMAND_FORMATS else self.run_transfer)(command)
        if command.start:
            self.record_event(command)
        return await self.read_snapshot(command.mailbox, is_final=False) if command.reply == "OK" else None

    async def probe_quota(self, snapshot: Snapshot) -> None:
        """Declares a SIZE that fits the quota and one that is 1 KiB larger and does not, and sends no body."""
        free_bytes = (snapshot.quota_kib - snapshot.used_kib) * 1024
        async with self.record_failures(snapshot.node), self.connect_node(snapshot.node, "smtp") as connection:
            async with asyncio.timeout(REQUEST_TIMEOUT_SECONDS):
                client = SmtpClient(connection, self.record_event, uses_chunking=False)
                await client.start_session(None)
                for size_bytes in free_bytes, free_bytes + 1024:
                    await client.require_reply("250", f"MAIL FROM:<sender@example.test> SIZE={size_bytes}")
                    connection.write_lines(f"RCPT TO:<{snapshot.mailbox}>")
                    snapshot.rcpt_replies.append((size_bytes, await client.read_reply()))
                    await client.require_reply("250", "RSET")

    async def read_snapshot(self, mailbox: str, is_final: bool) -> Snapshot | None:
        deadline = time.time() + AUDIT_TIMEOUT_SECONDS
        while time.time() < deadline:
            snapshot = Snapshot(mailbox, self.select_node(), time.time(), is_final)
            async with self.record_failures(snapshot.node), self.open_session(snapshot.node, mailbox) as client:
                async with asyncio.timeout(REQUEST_TIMEOUT_SECONDS):
                    for line, _ in await client.run_command('LIST "" *'):
                        if line.startswith("* LIST") and "\\Noselect" not in line:
                            await read_folder(client, line.split()[-1].strip('"'), snapshot)
                    quota = find_value(r"STORAGE (\d+ \d+)", await read_response(client, 'GETQUOTA ""'))
                if quota:
                    snapshot.used_kib, snapshot.quota_kib = map(int, quota.split())
                    await self.probe_quota(snapshot)
                return snapshot
        return None

    async def run_sequence(self, mailbox: str, sessions: contextlib.AsyncExitStack) -> None:
        command = Command("import", mailbox)
        idle_session: IdleSession | None = None
        for _ in range(COMMANDS_PER_MAILBOX):
            if (snapshot := await self.run_command(command)) is None:
                return
            session, idle_session = idle_session, None
            node = session.client.node if session else self.select_node()
            async with self.record_failures(node):
                if session is None:
                    session = IdleSession(await sessions.enter_async_context(self.open_session(node, mailbox)))
                    await asyncio.wait_for(session.start_idle(), POLL_TIMEOUT_SECONDS)
                if await session.wait_for_count(sum(message.folder == "INBOX" for message in snapshot.messages)):
                    idle_session = session
                snapshot.idle_count = session.message_count
            self.record_event(snapshot)
            command = self.create_command(snapshot)
        if snapshot := await self.run_command(Command("restore", self.allocate_mailbox(), mailbox)):
            self.record_event(snapshot)

    async def run_sequences(self) -> None:
        while time.time() < self.deadline:
            async with contextlib.AsyncExitStack() as sessions:
                await self.run_sequence(self.allocate_mailbox(), sessions)

    async def audit_mailboxes(self) -> None:
        for mailbox in self.mailboxes:
            if snapshot := await self.read_snapshot(mailbox, is_final=True):
                self.record_event(snapshot)
