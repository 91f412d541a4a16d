#!/usr/bin/env python3
"""Records the data directories and a backup of a release, and what its IMAP server reported, for ReleaseUpgradeTest.

The cluster replaces a node and is killed under load. Its nodes have host names, which the test maps to unused loopback
addresses. Add the archive of each release to server/src/test/resources/upgrade and to the test's list.
Releases before the admin token need this script as of their own commit; 0.1.0 has neither `cluster create` nor `backup`.
"""

import argparse
import hashlib
import imaplib
import itertools
import json
import os
import re
import smtplib
import subprocess
import tempfile
import time
import zipfile
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

PASSWORD = "secret"
PASSWORD_HASH = "$6$upgrade$BxwEO55USmQbsziKmYoKrReGEuiKzd4KPFC4sUDijA7Sp7jAAH6w2GPwr8mkb842IDVrBFxAz3aWqSVNfoslN0"
USERS = ["ann@example.test", "bob@example.test"]
LOAD_USER = "load@example.test"
SEARCH_WORDS = ["apricot", "bilberry"]
TIMEOUT_SECONDS = 300


class Cluster:
    def __init__(self, release_directory: Path, directory: Path, base_port: int) -> None:
        self.executable = release_directory / "bin/stageflow"
        self.directory = directory
        self.ports = {name: base_port + index for index, name in enumerate(["smtp", "imap", "http", "transport"])}
        self.admin_url = f"http://{get_address(0)}:{self.ports['http']}"
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        hosts = directory / "hosts"
        hosts.write_text("".join(f"{get_address(node_id)} node{node_id}.test\n" for node_id in range(4)))
        self.environment = os.environ | {"STAGEFLOW_JAVA_OPTIONS": f"-Xmx256m -Djdk.net.hosts.file={hosts}"}
        (directory / "users.txt").write_text(
            "".join(f"user {user} {PASSWORD_HASH} 1G\n" for user in [*USERS, LOAD_USER])
            + f"alias team@example.test {', '.join(USERS)}\n"
        )

    def start_node(self, node_id: int) -> None:
        settings = {
            "node_id": node_id,
            "cluster_id": "upgrade",
            "data_directory": f"data-{node_id}",
            "security.admin_token_file": "admin.token",
            "hostname": "mx.example.test",
            "directory.type": "file",
            "directory.file": "users.txt",
            "directory.domains": "example.test",
            "directory.postmaster": USERS[0],
        } | {f"{name}.listen": f"node{node_id}.test:{port}" for name, port in self.ports.items()}
        for member_id in range(3) if node_id < 3 else [node_id]:
            settings[f"nodes.{member_id}"] = f"node{member_id}.test:{self.ports['transport']}"
        if node_id >= 3:
            settings["seeds"] = self.admin_url
        path = self.directory / f"{node_id}.conf"
        path.write_text("".join(f"{key} = {value}\n" for key, value in settings.items()))
        self.processes[node_id] = subprocess.Popen([self.executable, "node", "--config", path], env=self.environment)

    def kill_nodes(self) -> None:
        for process in self.processes.values():
            process.kill()
        for process in self.processes.values():
            process.wait()

    def repeat_command(self, *arguments: str) -> None:
        """Runs the command against node 0 until it succeeds."""
        command = [self.executable, *arguments, f"--url={self.admin_url}", f"--token-file={self.directory}/admin.token"]
        wait_until(lambda: subprocess.run(command, env=self.environment, check=False).returncode == 0)

    def open_imap(self, user: str) -> imaplib.IMAP4:
        imap = imaplib.IMAP4(get_address(0), self.ports["imap"])
        imap.login(user, PASSWORD)
        return imap

    def open_smtp(self, node_id: int) -> smtplib.SMTP:
        return smtplib.SMTP(get_address(node_id), self.ports["smtp"], "client.example.org")


def get_address(node_id: int) -> str:
    return f"127.0.14.{node_id + 1}"


def wait_until(condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"the condition is false after TIMEOUT_SECONDS={TIMEOUT_SECONDS}")
        time.sleep(0.05)


def require_ok(response: tuple[str, list[Any]]) -> list[Any]:
    if response[0] != "OK":
        raise RuntimeError(f"the IMAP command failed: response={response}")
    return response[1]


def create_message(subject: str, text: str) -> bytes:
    return f"From: sender@example.org\r\nSubject: {subject}\r\n\r\n{text}\r\n".encode()


def change_mailboxes(cluster: Cluster, label: str) -> None:
    """Delivers mail and runs every kind of IMAP write, on folders whose names contain label."""
    with cluster.open_smtp(0) as smtp:
        for index, recipient in enumerate(USERS * 3 + ["team@example.test", "Ann+tag@example.test"] * 3):
            text = f"The minutes of meeting {index} mention {SEARCH_WORDS[index % 3 % 2]}."
            smtp.sendmail("sender@example.org", recipient, create_message(f"{label} {index}", text))
        large_text = "".join(f"Line {index % 97} of the bilberry report.\r\n" for index in range(100_000))
        smtp.sendmail("sender@example.org", USERS[1], create_message(f"{label} report", large_text))
    time.sleep(3)
    for user in USERS:
        with cluster.open_imap(user) as imap:
            for name in ["Work", "Draft", "Entw&APw-rfe", "Reused"]:
                require_ok(imap.create(f"{label}/{name}"))
                message = create_message(name, "An appended apricot.")
                require_ok(imap.append(f"{label}/{name}", r"(\Draft Own)", '"05-Mar-2019 10:00:00 +0100"', message))
            require_ok(imap.delete(f"{label}/Reused"))
            require_ok(imap.create(f"{label}/Reused"))
            require_ok(imap.rename(f"{label}/Draft", f"{label}/Renamed"))
            require_ok(imap.subscribe(f"{label}/Work"))
            require_ok(imap.select("INBOX"))
            uids = require_ok(imap.uid("SEARCH", "ALL"))[0].decode().split()
            require_ok(imap.uid("STORE", f"{uids[-5]}:*", "+FLAGS", rf"(\Seen \Flagged $Forwarded {label})"))
            require_ok(imap.uid("STORE", uids[-1], "-FLAGS", r"(\Seen $Forwarded)"))
            require_ok(imap.uid("COPY", f"{uids[-2]},{uids[-3]}", f"{label}/Work"))
            require_ok(imap.uid("MOVE", uids[-4], f"{label}/Work"))
            require_ok(imap.uid("STORE", f"{uids[0]},{uids[-3]}", "FLAGS", r"(\Deleted)"))
            require_ok(imap.expunge())


def read_folder(imap: imaplib.IMAP4, name: str) -> dict[str, Any]:
    require_ok(imap.select(name, readonly=True))
    folder: dict[str, Any] = {
        "uid_validity": int(imap.response("UIDVALIDITY")[1][0]),
        "uid_next": int(imap.response("UIDNEXT")[1][0]),
        "messages": [],
    }
    uids = require_ok(imap.uid("SEARCH", "ALL"))[0].split()
    matches = {word: require_ok(imap.uid("SEARCH", "BODY", word))[0].split() for word in SEARCH_WORDS}
    for uid in (uid for uid in uids if int(uid) < folder["uid_next"]):
        attributes = require_ok(imap.uid("FETCH", uid, "(FLAGS INTERNALDATE)"))[0]
        content = require_ok(imap.uid("FETCH", uid, "BODY.PEEK[]"))[0][1]
        folder["messages"].append(
            {
                "uid": int(uid),
                "flags": sorted(flag.decode() for flag in imaplib.ParseFlags(attributes) if flag != rb"\Recent"),
                "received_epoch_seconds": int(time.mktime(imaplib.Internaldate2tuple(attributes))),
                "sha256": hashlib.sha256(content).hexdigest(),
                "words": [word for word in SEARCH_WORDS if uid in matches[word]],
            }
        )
    return folder


def parse_folder_names(lines: list[bytes | None]) -> list[str]:
    return sorted(re.sub(r'.*"/" ', "", line.decode()).strip('"') for line in lines if line)


def read_mailbox(cluster: Cluster, user: str) -> dict[str, Any]:
    with cluster.open_imap(user) as imap:
        selectable = [line for line in require_ok(imap.list()) if b"\\noselect" not in line.lower()]
        return {
            "subscriptions": parse_folder_names(require_ok(imap.lsub())),
            "folders": {name: read_folder(imap, name) for name in parse_folder_names(selectable)},
        }


def send_until_killed(cluster: Cluster, node_id: int, acknowledged_subjects: list[str]) -> None:
    smtp = cluster.open_smtp(node_id)
    for index in itertools.count():
        subject = f"load {node_id} {index}"
        try:
            smtp.sendmail("sender@example.org", LOAD_USER, create_message(subject, f"Body of {subject}"))
        except smtplib.SMTPServerDisconnected:
            return
        acknowledged_subjects.append(subject)


def run_scenario(cluster: Cluster) -> dict[str, Any]:
    # A start flushes the state store, so the first changes are in its files, and the last ones only in the Raft log.
    for label in ["First", "Second"]:
        cluster.kill_nodes()
        for node_id in range(3):
            cluster.start_node(node_id)
        cluster.repeat_command("cluster", "create")
        cluster.repeat_command("cluster", "status")
        change_mailboxes(cluster, label)
    cluster.start_node(3)
    cluster.repeat_command("node", "check-stop", "--id=3")
    cluster.repeat_command("node", "drain", "--id=1")
    cluster.repeat_command("node", "remove", "--id=1")
    time.sleep(65)  # The search index is committed once a minute.
    change_mailboxes(cluster, "Third")
    mailboxes = {user: read_mailbox(cluster, user) for user in USERS}
    cluster.repeat_command("backup", str(cluster.directory / "backup"))
    subjects: list[str] = []
    with ThreadPoolExecutor() as executor:
        senders = [executor.submit(send_until_killed, cluster, node_id, subjects) for node_id in [0, 2, 3]]
        try:
            wait_until(lambda: len(subjects) >= 30)
            mailboxes[LOAD_USER] = read_mailbox(cluster, LOAD_USER)
        finally:
            cluster.kill_nodes()
        for sender in senders:
            sender.result()
    return {
        "ports": cluster.ports,
        "search_words": SEARCH_WORDS,
        "mailboxes": mailboxes,
        "acknowledged_subjects": subjects,
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("release_directory", type=Path, help="an unpacked release or a source checkout")
    parser.add_argument("archive", type=Path, help="the zip file to write")
    parser.add_argument("--base-port", type=int, default=13900)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        cluster = Cluster(arguments.release_directory, directory, arguments.base_port)
        try:
            expected = run_scenario(cluster)
        finally:
            cluster.kill_nodes()
        with zipfile.ZipFile(arguments.archive, "w", zipfile.ZIP_DEFLATED, compresslevel=9) as archive:
            archive.writestr("expected.json", json.dumps(expected, indent=1))
            for pattern in ["users.txt", "[023].conf", "data-[023]/**/*", "backup/**/*"]:
                for path in sorted(directory.glob(pattern)):
                    # The disk reserve holds no data, and RocksDB's text logs describe the recording machine.
                    # With its origin, the extracted directory would count as a restored copy.
                    if path.name not in ["reserve", "origin"] and not path.name.startswith("LOG"):
                        archive.write(path, path.relative_to(directory))


if __name__ == "__main__":
    main()
