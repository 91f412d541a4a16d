"""SMTP and IMAP clients that record each request with its result."""

import asyncio
import re
import ssl
import time
from collections.abc import Callable
from typing import Literal

from history import Event, Operation, Transaction
from messages import identify_message

Recorder = Callable[[Event], object]
CONNECT_TIMEOUT_SECONDS = 1.0
MAX_LINE_BYTES = 1 << 24


class ReplyError(Exception):
    """The server sent an error reply."""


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
    def __init__(self, connection: Connection, record_event: Recorder) -> None:
        self.connection = connection
        self.record_event = record_event

    async def read_reply(self) -> str:
        while (line := await self.connection.read_line())[3:4] == "-":
            pass
        return line

    async def start_session(self) -> None:
        if not (reply := await self.read_reply()).startswith("220"):
            raise ReplyError(reply)
        self.connection.write_lines("EHLO client.example.test")
        if not (reply := await self.read_reply()).startswith("250"):
            raise ReplyError(reply)

    async def expect_reply(self, code: str, transaction: Transaction) -> bool:
        reply = await self.read_reply()
        if not reply.startswith(code):
            transaction.refusals.append(reply)
        return reply.startswith(code)

    async def send_message(self, transaction: Transaction, recipients: list[str], message: bytes) -> None:
        try:
            commands = [f"RCPT TO:<{recipient}>" for recipient in recipients]
            self.connection.write_lines(f"MAIL FROM:<sender@example.test> SIZE={len(message)}", *commands, "DATA")
            await self.expect_reply("250", transaction)
            for recipient in recipients:
                if await self.expect_reply("250", transaction):
                    transaction.mailboxes.append(recipient)
            if not await self.expect_reply("354", transaction):
                transaction.outcome = "refused"
                return
            transaction.outcome = "unanswered"
            self.connection.writer.write(message.replace(b"\r\n.", b"\r\n..") + b".\r\n")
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

    async def run_command(self, command: str) -> list[tuple[str, bytes]]:
        """Returns the text and the literal of each untagged response."""
        self.connection.write_lines(f"tag {command}")
        responses: list[tuple[str, bytes]] = []
        while not (line := await self.connection.read_line()).startswith("tag "):
            literal = b""
            if line.endswith("}"):
                literal = await self.connection.reader.readexactly(int(line[line.rindex("{") + 1 : -1]))
                line += await self.connection.read_line()
            responses.append((line, literal))
        if not line.startswith("tag OK"):
            raise ReplyError(line.removeprefix("tag "))
        return responses

    async def start_session(self, password: str, tls_context: ssl.SSLContext) -> None:
        await self.connection.read_line()
        await self.run_command("STARTTLS")
        await self.connection.writer.start_tls(tls_context)
        await self.run_command(f'LOGIN "{self.mailbox}" "{password}"')
        for line, _ in await self.run_command(f"SELECT {self.folder}"):
            if match := re.search(r"\[UIDVALIDITY (\d+)]", line):
                self.uid_validity = int(match[1])

    async def read_range(
        self, kind: Literal["list", "final", "fetch", "search"], low_uid: int, high_uid: int, topic: str = ""
    ) -> list[int]:
        """The operation starts at a NOOP, because IMAP addresses only messages that were announced to the session."""
        read = Operation(kind, self.node, self.mailbox, self.folder, self.uid_validity, low_uid, high_uid, time.time())
        await self.run_command("NOOP")
        if kind == "search":
            read.topic = topic
            for line, _ in await self.run_command(f"UID SEARCH UID {low_uid}:{high_uid} BODY {topic}"):
                if line.startswith("* SEARCH"):
                    read.uids += map(int, line.split()[2:])
        else:
            # RFC822.SIZE distinguishes the results from unsolicited flag updates.
            items = "FLAGS RFC822.SIZE" + (" BODY.PEEK[]" if kind == "fetch" else "")
            for line, literal in await self.run_command(f"UID FETCH {low_uid}:{high_uid} ({items})"):
                if "RFC822.SIZE" in line and (match := re.search(r"UID (\d+)", line)):
                    read.uids.append(int(match[1]))
                    if "\\Flagged" in line:
                        read.flagged_uids.append(int(match[1]))
                    if kind == "fetch":
                        read.contents.append(identify_message(literal))
        read.end, read.is_confirmed = time.time(), True
        self.record_event(read)
        return read.uids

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
