"""The events of a history and their JSON Lines format. Times are Unix seconds on the recorder's machine."""

import json
from dataclasses import dataclass, field
from pathlib import Path
from typing import Literal, NamedTuple, get_args

FORMAT_VERSION = 3
FOLDERS = ("INBOX", "Junk")
MAX_UID = 2**32 - 1


@dataclass
class Transaction:
    """One SMTP transaction or APPEND. `start` follows the last byte of the body; `end` is the time of the outcome.

    The outcome is `aborted` if the connection failed before the body, and `unanswered` if it failed later.
    `mailboxes` holds the recipients that RCPT accepted, and `junk_mailboxes` those whose script selects Junk.
    """

    key: str
    connection: str
    index: int
    node: int
    digest: str
    topic: str
    size_bytes: int
    mailboxes: list[str] = field(default_factory=list)
    outcome: Literal["accepted", "refused", "unanswered", "aborted"] = "aborted"
    refusals: list[str] = field(default_factory=list)
    start: float = 0.0
    end: float = 0.0
    is_append: bool = False
    queue_id: str = ""
    is_spam: bool = False
    junk_mailboxes: list[str] = field(default_factory=list)


@dataclass
class Operation:
    """One IMAP command on the UIDs from `low_uid` to `high_uid`. `uids` holds its result.

    Reads are recorded only after an OK. Changes are always recorded, because they can apply without one.
    `final` is a list of the whole folder after the faults; `contents` holds the key and digest for each of `uids`.
    `insert` is the effect of APPEND, COPY or MOVE on the target folder; `uids` holds the UID that the reply named.
    For COPY and MOVE, `source_uid` names the original in the other folder.
    `move` is the effect of MOVE on the source folder. `select` holds EXISTS and UIDNEXT.
    """

    kind: Literal["list", "final", "fetch", "search", "select", "insert", "flag", "expunge", "move"]
    node: int
    mailbox: str
    folder: str
    uid_validity: int
    low_uid: int
    high_uid: int
    start: float
    end: float = 0.0
    is_confirmed: bool = False
    uids: list[int] = field(default_factory=list)
    flagged_uids: list[int] = field(default_factory=list)
    contents: list[tuple[str, str]] = field(default_factory=list)
    topic: str = ""
    message_count: int = 0
    next_uid: int = 0
    source_uid_validity: int = 0
    source_uid: int = 0


@dataclass
class Failure:
    """An error reply outside a transaction, a failed connection, or a folder that the final audit could not read."""

    source: Literal["reply", "connection", "audit"]
    node: int
    text: str
    end: float


class Message(NamedTuple):
    """A copy of a message of the sample Maildir. `received_seconds`, its INTERNALDATE, identifies the content."""

    folder: str
    uid: int
    received_seconds: int
    flags: str


@dataclass
class Command:
    """A change by the only writer of `mailbox`. `restore` exports the mailbox `source` and imports it as `mailbox`.

    `reply` is empty if none arrived. `copied_uids` holds the arguments of COPYUID.
    """

    kind: Literal["import", "restore", "create", "rename", "delete", "copy", "move", "flag", "expunge"]
    mailbox: str
    source: str = ""
    target: str = ""
    low_uid: int = 1
    high_uid: int = MAX_UID
    node: int = -1
    start: float = 0.0
    reply: str = ""
    copied_uids: str = ""


@dataclass
class Snapshot:
    """The whole state of a mailbox that has one writer. A final snapshot follows the faults and reads each body.

    `search_hits` holds the UIDs by folder that match the first topic, and `digests` pairs `received_seconds` with the
    digest of a body. `rcpt_replies` pairs a declared SIZE with its reply. `idle_count` is the size of INBOX according
    to a session in IDLE, unless that session has failed.
    """

    mailbox: str
    node: int
    start: float
    is_final: bool = False
    uid_validities: dict[str, int] = field(default_factory=dict)
    messages: list[Message] = field(default_factory=list)
    search_hits: dict[str, list[int]] = field(default_factory=dict)
    digests: list[tuple[int, str]] = field(default_factory=list)
    used_kib: int = 0
    quota_kib: int = 0
    rcpt_replies: list[tuple[int, str]] = field(default_factory=list)
    idle_count: int | None = None

    def __post_init__(self) -> None:
        self.messages = [Message(*fields) for fields in self.messages]


@dataclass
class FlagListing:
    """A whole folder as the server lists it, or with `is_cache` as a client knows it after a synchronization.

    `messages` holds each UID with its flags and its MODSEQ, which is 0 in a cache.
    """

    mailbox: str
    folder: str
    node: int
    is_cache: bool
    start: float
    end: float
    uid_validity: int
    highest_mod_sequence: int
    messages: list[tuple[int, str, int]]


Event = Transaction | Operation | Failure | Command | Snapshot | FlagListing
EVENT_TYPES: dict[str, type[Event]] = {event_type.__name__: event_type for event_type in get_args(Event)}


def format_event(event: Event) -> str:
    return json.dumps([FORMAT_VERSION, type(event).__name__, vars(event)], separators=(",", ":")) + "\n"


def read_events(history_directory: Path) -> list[Event]:
    events: list[Event] = []
    for path in sorted(history_directory.glob("*.jsonl")):
        with path.open() as file:
            for line in file:
                version, type_name, fields = json.loads(line)
                if version != FORMAT_VERSION:
                    raise ValueError(f"{path} has format version {version}, expected {FORMAT_VERSION}")
                events.append(EVENT_TYPES[type_name](**fields))
    return events
