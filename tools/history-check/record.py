"""Sends mail to a cluster, reads it concurrently through IMAP, and records the history for check.py."""

import argparse
import asyncio
import gc
import itertools
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from random import Random

from caching_client import CachedMailbox
from clients import ImapClient, Recorder, SmtpClient
from history import FOLDERS, MAX_UID, Failure, Transaction, format_event
from messages import GTUBE, TOPICS, compute_digest, create_message, create_search_keys
from script_editor import FILTERED_TOPIC, ScriptEditor
from sessions import AUDIT_TIMEOUT_SECONDS, POLL_TIMEOUT_SECONDS, REQUEST_TIMEOUT_SECONDS, SessionFactory
from single_writer import SingleWriter

POLL_INTERVAL_SECONDS = 0.2
DELIVERY_TIMEOUT_SECONDS = 30.0
CONNECTIONS_PER_NODE = 10
LARGE_MESSAGE_PROBABILITY = 0.0005
CHUNKING_PROBABILITY = 0.3
SMTP_TLS_PROBABILITY = 0.3
OLD_MESSAGE_PROBABILITY = 0.2
RECENT_UID_COUNT = 40
AUDIT_BATCH_SIZE = 200


class Workload(SessionFactory):
    """The clients of one process."""

    def __init__(self, options: argparse.Namespace, process_index: int, record_event: Recorder) -> None:
        super().__init__(options, record_event)
        self.process_index = process_index
        self.random = Random(options.first_mailbox * 1000 + process_index)
        self.mailboxes = [self.format_mailbox(index) for index in range(options.mailboxes)]
        self.editor = ScriptEditor(options, record_event)
        self.cumulative_weights = list(itertools.accumulate((rank + 1) ** -0.5 for rank in range(options.mailboxes)))
        self.connection_numbers = itertools.count()
        self.copied_keys: set[tuple[str, str]] = set()
        self.send_deadline = time.time() + options.seconds
        self.read_deadline = self.send_deadline + DELIVERY_TIMEOUT_SECONDS

    def create_connection_id(self) -> str:
        return f"{self.options.first_mailbox}.{self.process_index}.{next(self.connection_numbers)}"

    def create_transaction(self, node: int, connection_id: str, index: int) -> tuple[Transaction, bytes]:
        key, topic = f"{connection_id}.{index}", self.random.choice(TOPICS)
        is_large = self.random.random() < LARGE_MESSAGE_PROBABILITY
        message = create_message(key, topic, self.random.randint(50_000, 6_000_000) if is_large else 0, self.random)
        transaction = Transaction(key, connection_id, index, node, compute_digest(message), topic, len(message))
        transaction.is_spam = GTUBE.encode() in message
        return transaction, message

    async def send_message(self, client: SmtpClient, node: int, connection_id: str, index: int) -> Transaction:
        transaction, message = self.create_transaction(node, connection_id, index)
        recipient_count = self.random.choice([1, 1, 1, 1, 1, 1, 2, 4])
        recipients = self.random.choices(self.mailboxes, cum_weights=self.cumulative_weights, k=recipient_count)
        if transaction.topic == FILTERED_TOPIC:
            transaction.junk_mailboxes = sorted(set(recipients).intersection(self.editor.filtered_mailboxes))
        async with asyncio.timeout(REQUEST_TIMEOUT_SECONDS):
            await client.send_message(transaction, recipients, message)
        return transaction

    async def run_sender(self, node: int) -> None:
        rate = self.options.rate / (self.options.processes * len(self.nodes) * CONNECTIONS_PER_NODE)
        while time.time() < self.send_deadline:
            async with self.record_failures(node), self.connect_node(node, "smtp") as connection:
                client = SmtpClient(connection, self.record_event, self.random.random() < CHUNKING_PROBABILITY)
                tls_context = self.tls_context if self.random.random() < SMTP_TLS_PROBABILITY else None
                await asyncio.wait_for(client.start_session(tls_context), REQUEST_TIMEOUT_SECONDS)
                connection_id = self.create_connection_id()
                for index in range(self.random.randint(1, 40)):
                    # Bursts of four keep several messages of one connection in the pipeline.
                    if index % 4 == 0:
                        await asyncio.sleep(self.random.expovariate(rate / 4))
                    if time.time() >= self.send_deadline:
                        break
                    if (await self.send_message(client, node, connection_id, index)).outcome == "refused":
                        break

    async def run_poller(self, mailbox: str, folder: str, nodes: list[int]) -> None:
        """Lists the newest UIDs, which gives an upper bound on each message's time to mailbox."""
        last_uid = 0
        while time.time() < self.read_deadline:
            node = self.random.choice(nodes)
            async with self.record_failures(node), self.open_session(node, mailbox, folder) as client:
                while time.time() < self.read_deadline and self.random.random() > 0.01:
                    async with asyncio.timeout(POLL_TIMEOUT_SECONDS):
                        read = await client.read_range("list", max(1, last_uid - RECENT_UID_COUNT), MAX_UID)
                    last_uid = max([last_uid, *read.uids])
                    await asyncio.sleep(POLL_INTERVAL_SECONDS)

    async def search_topic(self, client: ImapClient, low_uid: int, high_uid: int, topic: str) -> None:
        await client.read_range("search", low_uid, high_uid, topic, self.random.choice(create_search_keys(topic)))

    async def insert_message(self, client: ImapClient, uid: int, content: tuple[str, str]) -> None:
        """Competes with deliveries for UIDs. A key is copied or moved only once, so its folder identifies the copy."""
        if self.random.random() < 1 / 3 or (content[0], client.mailbox) in self.copied_keys:
            await client.append_message(*self.create_transaction(client.node, self.create_connection_id(), 0))
        else:
            self.copied_keys.add((content[0], client.mailbox))
            transfer_message = self.random.choice((client.copy_message, client.move_message))
            await transfer_message(uid, content, FOLDERS[1 - FOLDERS.index(client.folder)])

    async def use_messages(self, client: ImapClient, uids: list[int], search_range: tuple[int, int]) -> None:
        fetch = await client.read_range("fetch", uids[0], uids[-1])
        await self.search_topic(client, *search_range, self.random.choice(TOPICS))
        if fetch.uids:
            await self.insert_message(client, *self.random.choice(list(zip(fetch.uids, fetch.contents))))
        await client.modify_message(self.random.choice(("flag", "expunge")), self.random.choice(uids))

    async def use_old_messages(self, client: ImapClient, last_uid: int) -> None:
        """Changes entries that a split or a catch-up may have copied already, and searches the whole folder."""
        low_uid = self.random.randint(1, last_uid)
        if uids := (await client.read_range("list", low_uid, low_uid + 4)).uids:
            await self.use_messages(client, uids, (1, MAX_UID))

    async def run_user(self, mailbox: str, folder: str) -> None:
        last_uid = 0
        while time.time() < self.send_deadline:
            node = self.random.choice(list(self.nodes))
            async with self.record_failures(node), self.open_session(node, mailbox, folder) as client:
                while time.time() < self.send_deadline and self.random.random() > 0.1:
                    async with asyncio.timeout(REQUEST_TIMEOUT_SECONDS):
                        if uids := (await client.read_range("list", last_uid + 1, MAX_UID)).uids:
                            last_uid = uids[-1]
                            await self.use_messages(client, uids[-5:], (max(1, last_uid - 300), last_uid))
                            if self.random.random() < OLD_MESSAGE_PROBABILITY:
                                await self.use_old_messages(client, last_uid)
                    await asyncio.sleep(self.random.uniform(0, 3))

    async def fetch_readable_messages(self, node: int, mailbox: str, folder: str, uids: list[int]) -> None:
        """Bisects `uids` in new sessions when a lost chunk closes the connection."""
        try:
            async with self.open_session(node, mailbox, folder) as client:
                await client.fetch_past_lost_bodies(uids[0], uids[-1])
        except EOFError:
            if len(uids) > 1:
                await self.fetch_readable_messages(node, mailbox, folder, uids[: len(uids) // 2])
                await self.fetch_readable_messages(node, mailbox, folder, uids[len(uids) // 2 :])

    async def audit_folder(self, mailbox: str, folder: str) -> None:
        """Lists the folder through every node that answers, then fetches and searches all of it through one."""
        for node in self.nodes:
            async with self.record_failures(node), self.open_session(node, mailbox, folder) as client:
                await asyncio.wait_for(client.read_range("final", 1, MAX_UID), REQUEST_TIMEOUT_SECONDS)
        deadline = time.time() + AUDIT_TIMEOUT_SECONDS
        while time.time() < deadline:
            node = self.random.choice(list(self.nodes))
            async with self.record_failures(node), self.open_session(node, mailbox, folder) as client:
                async with asyncio.timeout(AUDIT_TIMEOUT_SECONDS):
                    uids = (await client.read_range("final", 1, MAX_UID)).uids
                    for index in range(0, len(uids), AUDIT_BATCH_SIZE):
                        batch = uids[index : index + AUDIT_BATCH_SIZE]
                        if self.options.skip_unreadable:
                            await self.fetch_readable_messages(node, mailbox, folder, batch)
                        else:
                            await client.read_range("fetch", batch[0], batch[-1])
                    for topic in TOPICS:
                        await self.search_topic(client, 1, MAX_UID, topic)
                    return
        self.record_event(Failure("audit", -1, f"{mailbox} {folder}", time.time()))

    async def run_clients(self) -> None:
        folders = list(itertools.product(self.mailboxes[self.process_index :: self.options.processes], FOLDERS))
        clients = [self.run_sender(node) for node in self.nodes for _ in range(CONNECTIONS_PER_NODE)]
        for mailbox, folder in folders:
            # The two pollers use disjoint nodes, so that one failed node does not delay both.
            nodes = self.random.sample(list(self.nodes), len(self.nodes))
            clients += [self.run_poller(mailbox, folder, nodes[offset::2]) for offset in range(2)]
            clients.append(self.run_user(mailbox, folder))
        if self.process_index == 0:
            clients += self.editor.list_clients(self.send_deadline)
        writer_indexes = range(self.process_index, self.options.single_writers, self.options.processes)
        writers = [SingleWriter(self.options, index, self.record_event) for index in writer_indexes]
        for index in range(self.process_index, self.options.cached_mailboxes, self.options.processes):
            clients.append(CachedMailbox(self.options, index, self.record_event).run_clients())
        await asyncio.gather(*clients, *(writer.run_sequences() for writer in writers))
        await asyncio.gather(*(writer.audit_mailboxes() for writer in writers))
        await asyncio.gather(*(self.audit_folder(mailbox, folder) for mailbox, folder in folders))


def run_process(options: argparse.Namespace, process_index: int) -> None:
    gc.freeze()  # Collector pauses would count as server latency.
    with (options.output / f"process-{process_index}.jsonl").open("w") as file:
        asyncio.run(Workload(options, process_index, lambda event: file.write(format_event(event))).run_clients())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cluster", type=Path, required=True, help="cluster.json, or a file in its format")
    parser.add_argument("--certificate", type=Path, required=True, help="the trusted certificate for STARTTLS")
    parser.add_argument("--output", type=Path, required=True, help="a new directory for the history")
    parser.add_argument("--seconds", type=float, default=60, help="the duration of the SMTP load")
    parser.add_argument("--rate", type=float, default=1000, help="messages per second, if replies take no time")
    parser.add_argument("--processes", type=int, default=4)
    parser.add_argument("--mailboxes", type=int, default=40)
    parser.add_argument("--first-mailbox", type=int, default=0, help="the first user number; mailboxes must be empty")
    parser.add_argument("--skip-unreadable", action="store_true", help="read back past bodies that have no copy")
    parser.add_argument("--single-writers", type=int, default=0, help="clients that need the Maildir of maildir.py")
    parser.add_argument("--cached-mailboxes", type=int, default=0, help="mailboxes whose clients use QRESYNC")
    parser.add_argument("--scripts", action="store_true", help="filter two thirds of the mailboxes with Sieve")
    parser.add_argument("--credentials", type=Path, help="the directory with admin.token and ca.pem, for HTTPS")
    options = parser.parse_args()
    options.output.mkdir(parents=True)
    asyncio.run(ScriptEditor(options, print).activate_scripts())
    with ProcessPoolExecutor(options.processes) as executor:
        list(executor.map(run_process, itertools.repeat(options), range(options.processes)))


if __name__ == "__main__":
    main()
