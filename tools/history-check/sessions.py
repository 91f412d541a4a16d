"""Opens sessions with the nodes of a cluster and records their failures."""

import argparse
import asyncio
import contextlib
import json
import ssl
import time
import urllib.error
import urllib.parse
import urllib.request
from collections.abc import AsyncIterator
from http.client import HTTPException

from clients import Connection, ImapClient, Recorder, ReplyError, open_connection
from history import Failure

POLL_TIMEOUT_SECONDS = 3.0
REQUEST_TIMEOUT_SECONDS = 60.0
AUDIT_TIMEOUT_SECONDS = 120.0
RETRY_DELAY_SECONDS = 0.1


class SessionFactory:
    def __init__(self, options: argparse.Namespace, record_event: Recorder) -> None:
        self.options = options
        self.record_event = record_event
        self.cluster = json.loads(options.cluster.read_text())
        self.nodes: dict[int, dict[str, str]] = {node["id"]: node for node in self.cluster["nodes"]}
        self.tls_context = ssl.create_default_context(cafile=options.certificate)
        if options.credentials:
            self.tls_context.load_verify_locations(options.credentials / "ca.pem")

    def format_mailbox(self, index: int) -> str:
        return f"user{self.options.first_mailbox + index}@{self.cluster['domain']}"

    @contextlib.asynccontextmanager
    async def connect_node(self, node: int, protocol: str) -> AsyncIterator[Connection]:
        with contextlib.closing(await open_connection(self.nodes[node][protocol])) as connection:
            yield connection

    @contextlib.asynccontextmanager
    async def record_failures(self, node: int) -> AsyncIterator[None]:
        try:
            yield
            return
        except ReplyError as error:
            self.record_event(Failure("reply", node, str(error), time.time()))
        except (OSError, EOFError, HTTPException) as error:
            self.record_event(Failure("connection", node, type(error).__name__, time.time()))
        await asyncio.sleep(RETRY_DELAY_SECONDS)

    @contextlib.asynccontextmanager
    async def open_session(self, node: int, mailbox: str, folder: str = "") -> AsyncIterator[ImapClient]:
        """Logs in, and selects `folder` unless it is empty."""
        async with self.connect_node(node, "imap") as connection:
            client = ImapClient(connection, self.record_event, node, mailbox, folder)
            async with asyncio.timeout(POLL_TIMEOUT_SECONDS):
                await client.start_session(self.cluster["imap_password"], self.tls_context)
                if folder:
                    await client.select_folder()
            yield client

    def transfer_mailbox(
        self, node: int, direction: str, mailbox: str, maildir: str, uid_validity: str = "auto"
    ) -> None:
        """Sends the requests of `stageflow mailbox import` or `export`, and blocks until the transfer is complete."""
        scheme = "https" if self.options.credentials else "http"
        token_file = (self.options.credentials or self.options.cluster.parent) / "admin.token"
        headers = {"Authorization": f"Bearer {token_file.read_text().strip()}"}
        query = urllib.parse.urlencode({"address": mailbox, "maildir": maildir, "uid_validity": uid_validity})
        url = f"{scheme}://{self.nodes[node]['http']}/mailbox/{direction}?{query}"
        request = urllib.request.Request(url, headers=headers, method="POST")
        try:
            while True:
                with urllib.request.urlopen(
                    request, timeout=REQUEST_TIMEOUT_SECONDS, context=self.tls_context
                ) as reply:
                    if json.load(reply)["progress"]["is_complete"]:
                        return
        except urllib.error.HTTPError as error:
            raise ReplyError(f"{direction} {error.code} {json.load(error)}") from error
