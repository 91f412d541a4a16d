"""Clients that change one mailbox concurrently, and keep caches of its folders as RFC 7162 section 6 describes."""

import argparse
import asyncio
import contextlib
import re
import time
from collections.abc import Awaitable, Callable
from functools import partial
from random import Random

from clients import ImapClient, Recorder, ReplyError, SmtpClient
from history import FOLDERS, FlagListing, Transaction
from sessions import REQUEST_TIMEOUT_SECONDS, SessionFactory
from single_writer import find_value, read_response

CACHES_PER_FOLDER = 2
MIN_MESSAGE_COUNT = 300
MAX_MESSAGE_COUNT = 700
MAX_DELAY_SECONDS = 1.0
DISCONNECT_PROBABILITY = 0.05
FLAG_NAMES = ("\\Seen", "\\Flagged", "\\Answered", "\\Deleted", "$Work", "$Home")
MESSAGE = b"Subject: Minutes\r\n\r\nThe meeting is on Monday.\r\n"


def parse_flags(line: str) -> set[str]:
    return set(find_value(r"FLAGS \((.*?)\)", line).split()) - {"\\Recent"}


def parse_number(name: str, text: str) -> int:
    return int(find_value(rf"\b{name} \(?(\d+)", text) or 0)


class FolderCache:
    """What a client keeps between its sessions. It has fetched the messages up to `last_fetched_uid`."""

    def __init__(self, uid_validity: int = 0) -> None:
        self.uid_validity = uid_validity
        self.highest_mod_sequence = 0
        self.last_fetched_uid = 0
        self.flags: dict[int, set[str]] = {}

    def apply_responses(self, command: str, lines: list[str], highest_mod_sequence: int) -> None:
        """Only a tagged response makes the command's HIGHESTMODSEQ, or else its greatest MODSEQ, valid."""
        for line in lines:
            if line.startswith("* VANISHED"):
                for text in line.split()[-1].split(","):
                    bounds = sorted(map(int, text.split(":")))
                    self.flags = {uid: flags for uid, flags in self.flags.items() if not bounds[0] <= uid <= bounds[-1]}
            elif re.match(r"\* \d+ FETCH", line):
                uid = parse_number("UID", line)
                highest_mod_sequence = max(highest_mod_sequence, parse_number("MODSEQ", line))
                if "FLAGS" in line:
                    self.flags[uid] = parse_flags(line)
                elif ".SILENT" in command and uid in self.flags:
                    flags = set(find_value(r"SILENT \((.*)\)", command).split())
                    self.flags[uid] = self.flags[uid] | flags if "+FLAGS" in command else self.flags[uid] - flags
            highest_mod_sequence = parse_number("HIGHESTMODSEQ", line) or highest_mod_sequence
            if line.startswith("tag "):
                self.highest_mod_sequence = highest_mod_sequence


class CachedMailbox(SessionFactory):
    def __init__(self, options: argparse.Namespace, index: int, record_event: Recorder) -> None:
        super().__init__(options, record_event)
        self.mailbox = self.format_mailbox(options.mailboxes + index)
        self.random = Random(self.mailbox)
        self.deadline = time.time() + options.seconds
        self.caches = {(folder, index): FolderCache() for folder in FOLDERS for index in range(CACHES_PER_FOLDER)}

    async def repeat_session(self, run_session: Callable[[ImapClient], Awaitable[None]]) -> None:
        while time.time() < self.deadline:
            node = self.random.choice(list(self.nodes))
            async with self.record_failures(node), self.open_session(node, self.mailbox) as client:
                await asyncio.wait_for(run_session(client), 2 * REQUEST_TIMEOUT_SECONDS)
            await asyncio.sleep(self.random.uniform(0, MAX_DELAY_SECONDS))

    def create_change(self, uids: list[int], folder: str) -> str:
        """Most changes are small, so that a later one rarely hides a change that a cache has missed."""
        index = self.random.randrange(len(uids))
        length = MIN_MESSAGE_COUNT if self.random.random() < 0.03 else self.random.randint(1, 4)
        uid_set = f"{uids[index]}:{uids[index : index + length][-1]}"
        operation = self.random.choice(("+FLAGS", "-FLAGS", "+FLAGS.SILENT", "-FLAGS.SILENT"))
        store = f"{operation} ({self.random.choice(FLAG_NAMES)})"
        target = FOLDERS[folder == FOLDERS[0]]
        commands = [f"UID STORE {uid_set} {store}"] * 3 + [f"STORE {index + 1} {store}"] * 3
        commands += [f"UID COPY {uid_set} {target}", f"UID MOVE {uid_set} {target}", "EXPUNGE"]
        return self.random.choice(commands)

    async def change_folder(self, folder: str, client: ImapClient) -> None:
        """Uses no extension, and keeps the folder's size between the limits."""
        await client.run_command(f"SELECT {folder}")
        uids = list(map(int, find_value(r"\* SEARCH(.*)", await read_response(client, "UID SEARCH ALL")).split()))
        if not uids:
            await client.run_command(f"APPEND {folder}", MESSAGE)
        elif len(uids) < MIN_MESSAGE_COUNT:
            for _ in range((MIN_MESSAGE_COUNT // len(uids)).bit_length()):
                await client.run_command(f"UID COPY 1:* {folder}")
        elif len(uids) > MAX_MESSAGE_COUNT:
            await client.run_command(f"UID STORE 1:{uids[-MIN_MESSAGE_COUNT]} +FLAGS.SILENT (\\Deleted)")
            await client.run_command("CLOSE")
        else:
            await client.run_command(self.create_change(uids, folder))

    async def deliver_message(self, client: ImapClient) -> None:
        """The transaction is not recorded, because the other rules do not expect copies and expunges in bulk."""
        async with self.connect_node(client.node, "smtp") as connection:
            sender = SmtpClient(connection, lambda _: None, uses_chunking=False)
            await sender.start_session(None)
            await sender.send_message(Transaction("", "", 0, client.node, "", "", 0), [self.mailbox], MESSAGE)

    async def list_folder(self, folder: str, client: ImapClient) -> None:
        start = time.time()
        response = await read_response(client, f"EXAMINE {folder} (CONDSTORE)")
        messages: dict[int, tuple[int, str, int]] = {}
        # With RFC822.SIZE the flags come from the records, and otherwise from the bitmaps.
        items = self.random.choice(("FLAGS MODSEQ", "FLAGS MODSEQ RFC822.SIZE"))
        for line, _ in await client.run_command(f"UID FETCH 1:* ({items})"):
            if uid := parse_number("FETCH \\(UID", line):
                messages[uid] = (uid, " ".join(sorted(parse_flags(line))), parse_number("MODSEQ", line))
        state = (parse_number("UIDVALIDITY", response), parse_number("HIGHESTMODSEQ", response), [*messages.values()])
        self.record_event(FlagListing(self.mailbox, folder, client.node, False, start, time.time(), *state))

    async def update_cache(self, client: ImapClient, cache: FolderCache, command: str, start_value: int = 0) -> None:
        """Applies the responses to `command`. Sometimes it disconnects before the last of them."""
        error = None
        try:
            lines = await self.read_responses(client, command)
        except ReplyError as rejection:
            error, lines = rejection, [*(line for line, _ in rejection.responses), f"tag {rejection}"]
        if parse_number("UIDVALIDITY", "\n".join(lines)) not in (0, cache.uid_validity):
            raise ReplyError("The UIDVALIDITY has changed")
        is_cut = self.random.random() < DISCONNECT_PROBABILITY
        line_count = self.random.randrange(len(lines)) if is_cut else len(lines)
        cache.apply_responses(command, lines[:line_count], start_value or cache.highest_mod_sequence)
        if error or is_cut:
            raise ConnectionAbortedError if is_cut else error

    async def read_responses(self, client: ImapClient, command: str) -> list[str]:
        if command != "IDLE":
            return [line for line, _ in await client.run_command(command)]
        idle = asyncio.create_task(client.run_command(command))
        await asyncio.wait([idle], timeout=self.random.uniform(0, 2 * MAX_DELAY_SECONDS))
        client.connection.write_lines("DONE")
        return [line for line, _ in await idle]

    async def record_cache(self, client: ImapClient, folder: str, cache: FolderCache, start: float) -> None:
        await self.update_cache(client, cache, f"UID FETCH {cache.last_fetched_uid + 1}:* FLAGS")
        cache.last_fetched_uid = max([cache.last_fetched_uid, *cache.flags])
        messages = [(uid, " ".join(sorted(flags)), 0) for uid, flags in cache.flags.items()]
        state = (cache.uid_validity, cache.highest_mod_sequence, messages)
        self.record_event(FlagListing(self.mailbox, folder, client.node, True, start, time.time(), *state))

    async def resynchronize_cache(self, client: ImapClient, folder: str, index: int) -> FolderCache:
        cache, start = self.caches[folder, index], time.time()
        await client.run_command("ENABLE QRESYNC")
        response = await read_response(client, f"STATUS {folder} (UIDVALIDITY HIGHESTMODSEQ)")
        if not parse_number("HIGHESTMODSEQ", response):
            raise ReplyError("The folder has no mod-sequences")
        if (uid_validity := parse_number("UIDVALIDITY", response)) != cache.uid_validity:
            cache = self.caches[folder, index] = FolderCache(uid_validity)
        value, last_uid = max(1, cache.highest_mod_sequence), max([1, cache.last_fetched_uid, *cache.flags])
        if self.random.random() < 0.5:
            known_uids = self.random.choice(("", f" 1:{last_uid}"))
            await self.update_cache(client, cache, f"SELECT {folder} (QRESYNC ({uid_validity} {value}{known_uids}))")
        else:
            response = await read_response(client, f"SELECT {folder}")
            if parse_number("UIDVALIDITY", response) != uid_validity:
                raise ReplyError("The UIDVALIDITY has changed")
            command = f"UID FETCH 1:{last_uid} FLAGS (CHANGEDSINCE {value} VANISHED)"
            await self.update_cache(client, cache, command, parse_number("HIGHESTMODSEQ", response))
        await self.record_cache(client, folder, cache, start)
        return cache

    async def use_cache(self, folder: str, index: int, client: ImapClient) -> None:
        cache = await self.resynchronize_cache(client, folder, index)
        while cache.flags and time.time() < self.deadline and self.random.random() > 0.1:
            await asyncio.sleep(self.random.uniform(0, MAX_DELAY_SECONDS))
            uids, start = sorted(cache.flags), time.time()
            change, number = self.create_change(uids, folder), self.random.randint(1, len(uids))
            commands = [change] * 3 + ["NOOP", "IDLE", f"FETCH 1:{number} (UID FLAGS MODSEQ)"]
            commands.append(f"FETCH {number} (UID BODY[TEXT])")
            commands.append(re.sub(r" (?=[+-]FLAGS)", f" (UNCHANGEDSINCE {cache.highest_mod_sequence}) ", change))
            # The session continues after a refusal, whose responses count too.
            with contextlib.suppress(ReplyError):
                await self.update_cache(client, cache, command := self.random.choice(commands))
                if command == "NOOP":
                    await self.record_cache(client, folder, cache, start)

    async def run_clients(self) -> None:
        sessions = [self.deliver_message, *(partial(self.use_cache, *key) for key in self.caches)]
        sessions += [partial(run, folder) for folder in FOLDERS for run in (self.change_folder, self.list_folder)]
        await asyncio.gather(*map(self.repeat_session, sessions))
