"""SMTP and IMAP clients that record each request with its result."""

import asyncio
import re
import ssl
import time
from collections.abc import Callable, Sequence
from typing import Literal

from history import MAX_UID, Event, Operation, Transaction
from messages import identify_message

Recorder = Callable[[Event], object]
CONNECT_TIMEOUT_SECONDS = 1.0
MAX_LINE_BYTES = 1 << 24
ASSIGNED_UID = re.compile(r"\[(?:APPENDUID|COPYUID) (\d+) (?:\d+ )?(\d+)]")


class ReplyError(Exception):
    """The server sent an error reply, after the IMAP `responses`."""

    def __init__(self, reply: str, responses: Sequence[tuple[str, bytes]] = ()) -> None:
        super().__init__(reply)
        self.responses = responses


class Connection:
    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self.reader = reader
        self.writer = writer

    async def read_line(self) -> str:
        return (await self.reader.readuntil(b"\r\n"))[:-2].decode("latin-1")

    def write_lines(self, *lines: str) -> None:
        self.writer.write("".join(line + "\r\n" for line in lines).encode())

    def close(self) -> None:
        self.writer.transport.abort()


async def open_connection(address: str) -> Connection:
    host, port = address.rsplit(":", 1)
    async with asyncio.timeout(CONNECT_TIMEOUT_SECONDS):
        return Connection(*await asyncio.open_connection(host, int(port), limit=MAX_LINE_BYTES))


class SmtpClient:
    def __init__(self, connection: Connection, record_event: Recorder, uses_chunking: bool) -> None:
        self.connection = connection
        self.uses_chunking = uses_chunking
        self.record_event = record_event

    async def read_reply(self) -> str:
        while (line := await self.connection.read_line())[3:4] == "-":
            pass
        return line

    async def require_reply(self, code: str, *commands: str) -> None:
        self.connection.write_lines(*commands)
        if not (reply := await self.read_reply()).startswith(code):
            raise ReplyError(reply)

    async def start_session(self, tls_context: ssl.SSLContext | None) -> None:
        await self.require_reply("220")
        await self.require_reply("250", "EHLO client.example.test")
        if tls_context is not None:
            await self.require_reply("220", "STARTTLS")
            await self.connection.writer.start_tls(tls_context)
            await self.require_reply("250", "EHLO client.example.test")

    async def expect_reply(self, code: str, transaction: Transaction) -> bool:
        reply = await self.read_reply()
        if not reply.startswith(code):
            transaction.refusals.append(reply)
        elif "Queued as" in reply:
            transaction.queue_id = reply.split()[-1]
        return reply.startswith(code)

    async def send_message(self, transaction: Transaction, recipients: list[str], message: bytes) -> None:
        try:
            commands = [f"RCPT TO:<{recipient}>" for recipient in recipients]
            self.connection.write_lines(f"MAIL FROM:<sender@example.test> SIZE={len(message)}", *commands)
            if self.uses_chunking:
                middle = len(message) // 2
                first_part, first_code = b"BDAT %d\r\n%b" % (middle, message[:middle]), "250"
                last_part = b"BDAT %d LAST\r\n%b" % (len(message) - middle, message[middle:])
            else:
                first_part, first_code = b"DATA\r\n", "354"
                last_part = message.replace(b"\r\n.", b"\r\n..") + b".\r\n"
            self.connection.writer.write(first_part)
            await self.expect_reply("250", transaction)
            for recipient in recipients:
                if await self.expect_reply("250", transaction):
                    transaction.mailboxes.append(recipient)
            if not await self.expect_reply(first_code, transaction):
                transaction.outcome = "refused"
                return
            transaction.outcome = "unanswered"
            self.connection.writer.write(last_part)
            await self.connection.writer.drain()
            transaction.start = time.time()
            transaction.outcome = "accepted" if await self.expect_reply("250", transaction) else "refused"
        finally:
            transaction.end = time.time()
            self.record_event(transaction)


class ImapClient:
    """A session with one selected folder."""

    def __init__(self, connection: Connection, record_event: Recorder, node: int, mailbox: str, folder: str) -> None:
        self.connection = connection
        self.record_event = record_event
        self.node = node
        self.mailbox = mailbox
        self.folder = folder
        self.uid_validity = 0

    async def run_command(self, command: str, message: bytes = b"") -> list[tuple[str, bytes]]:
        """Returns the text and the literal of each response. A `message` is sent as the last argument."""
        argument = b" {%d+}\r\n%b" % (len(message), message) if message else b""
        self.connection.writer.write(b"tag %b%b\r\n" % (command.encode(), argument))
        responses: list[tuple[str, bytes]] = []
        while not (line := await self.connection.read_line()).startswith("tag "):
            literal = b""
            if line.endswith("}"):
                literal = await self.connection.reader.readexactly(int(line[line.rindex("{") + 1 : -1]))
                line += await self.connection.read_line()
            responses.append((line, literal))
        if not line.startswith("tag OK"):
            raise ReplyError(line.removeprefix("tag "), responses)
        return [*responses, (line, b"")]

    async def start_session(self, password: str, tls_context: ssl.SSLContext) -> None:
        await self.connection.read_line()
        await self.run_command("STARTTLS")
        await self.connection.writer.start_tls(tls_context)
        await self.run_command(f'LOGIN "{self.mailbox}" "{password}"')

    async def select_folder(self) -> None:
        select = Operation("select", self.node, self.mailbox, self.folder, 0, 1, MAX_UID, time.time())
        for line, _ in await self.run_command(f"SELECT {self.folder}"):
            if match := re.search(r"\[UIDVALIDITY (\d+)]", line):
                self.uid_validity = select.uid_validity = int(match[1])
            elif match := re.search(r"\[UIDNEXT (\d+)]", line):
                select.next_uid = int(match[1])
            elif match := re.fullmatch(r"\* (\d+) EXISTS", line):
                select.message_count = int(match[1])
        select.end, select.is_confirmed = time.time(), True
        self.record_event(select)

    async def read_range(
        self,
        kind: Literal["list", "final", "fetch", "search"],
        low_uid: int,
        high_uid: int,
        topic: str = "",
        search_key: str = "",
    ) -> Operation:
        """The operation starts at a NOOP, because IMAP addresses only messages that were announced to the session."""
        read = Operation(kind, self.node, self.mailbox, self.folder, self.uid_validity, low_uid, high_uid, time.time())
        await self.run_command("NOOP")
        if kind == "search":
            read.topic = topic
            for line, _ in await self.run_command(f"UID SEARCH UID {low_uid}:{high_uid} {search_key}"):
                if line.startswith("* SEARCH"):
                    read.uids += map(int, line.split()[2:])
        else:
            # RFC822.SIZE distinguishes the results from unsolicited flag updates.
            items = "FLAGS RFC822.SIZE" + (" ENVELOPE BODY.PEEK[]" if kind == "fetch" else "")
            for line, literal in await self.run_command(f"UID FETCH {low_uid}:{high_uid} ({items})"):
                if "RFC822.SIZE" in line and (match := re.search(r"UID (\d+)", line)):
                    read.uids.append(int(match[1]))
                    if "\\Flagged" in line:
                        read.flagged_uids.append(int(match[1]))
                    if kind == "fetch":
                        read.contents.append(identify_message(line, literal))
        read.end, read.is_confirmed = time.time(), True
        self.record_event(read)
        return read

    async def fetch_past_lost_bodies(self, low_uid: int, high_uid: int) -> None:
        """Records each message that precedes NO [CORRUPTION] as a fetch of its own."""
        start = time.time()
        try:
            await self.read_range("fetch", low_uid, high_uid)
        except ReplyError as error:
            if "[CORRUPTION]" not in str(error):
                raise
            for line, literal in error.responses:
                if literal and (match := re.search(r"UID (\d+)", line)):
                    uid = int(match[1])
                    read = Operation("fetch", self.node, self.mailbox, self.folder, self.uid_validity, uid, uid, start)
                    read.uids, read.contents = [uid], [identify_message(line, literal)]
                    read.flagged_uids = [uid] if "\\Flagged" in line else []
                    read.end, read.is_confirmed = time.time(), True
                    self.record_event(read)

    async def modify_message(self, kind: Literal["flag", "expunge"], uid: int) -> None:
        write = Operation(kind, self.node, self.mailbox, self.folder, self.uid_validity, uid, uid, time.time())
        try:
            if kind == "flag":
                await self.run_command(f"UID STORE {uid} +FLAGS.SILENT (\\Flagged)")
            else:
                await self.run_command(f"UID STORE {uid} +FLAGS.SILENT (\\Deleted)")
                await self.run_command(f"UID EXPUNGE {uid}")
            write.is_confirmed = True
        finally:
            write.end = time.time()
            self.record_event(write)

    async def insert_message(
        self, folder: str, content: tuple[str, str], command: str, message: bytes = b"", source_uid: int = 0
    ) -> str:
        """Runs a `command` that adds the message with the key and digest in `content` to `folder`. Returns the OK."""
        write = Operation("insert", self.node, self.mailbox, folder, 0, 0, 0, time.time(), contents=[content])
        write.source_uid_validity, write.source_uid = self.uid_validity, source_uid
        try:
            for line, _ in await self.run_command(command, message):
                if match := ASSIGNED_UID.search(line):
                    write.uid_validity, write.uids = int(match[1]), [int(match[2])]
                    write.low_uid = write.high_uid = int(match[2])
            write.is_confirmed = True
            return line
        finally:
            write.end = time.time()
            self.record_event(write)

    async def copy_message(self, uid: int, content: tuple[str, str], target_folder: str) -> None:
        await self.insert_message(target_folder, content, f"UID COPY {uid} {target_folder}", source_uid=uid)

    async def move_message(self, uid: int, content: tuple[str, str], target_folder: str) -> None:
        write = Operation("move", self.node, self.mailbox, self.folder, self.uid_validity, uid, uid, time.time())
        try:
            await self.insert_message(target_folder, content, f"UID MOVE {uid} {target_folder}", source_uid=uid)
            write.is_confirmed = True
        finally:
            write.end = time.time()
            self.record_event(write)

    async def append_message(self, transaction: Transaction, message: bytes) -> None:
        """Any error leaves the outcome `unanswered`, because a change can take effect despite NO [UNAVAILABLE]."""
        transaction.mailboxes, transaction.is_append = [self.mailbox], True
        transaction.start, transaction.outcome = time.time(), "unanswered"
        try:
            content = (transaction.key, transaction.digest)
            reply = await self.insert_message(self.folder, content, f"APPEND {self.folder}", message)
            transaction.outcome, transaction.queue_id = "accepted", reply.partition("queued as ")[2]
        finally:
            transaction.end = time.time()
            self.record_event(transaction)
