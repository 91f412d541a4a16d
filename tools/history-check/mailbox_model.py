"""Compares each snapshot of a single-writer mailbox with the state that its last command must produce."""

import math
from collections import Counter
from collections.abc import Collection, Iterable, Iterator
from dataclasses import dataclass

from history import FOLDERS, Command, Message, Snapshot
from maildir import SAMPLE_BODIES, SAMPLE_MESSAGES, SAMPLE_UID_VALIDITIES
from messages import TOPICS, compute_digest
from safety import Finding

# The server chooses the UIDVALIDITY of a new folder.
ANY_UID_VALIDITY = 0
# The UIDs that a folder skips after its partition has replayed the message log.
REPLAY_UID_GAP = 1 << 20


@dataclass
class OperatorActions:
    """The events that change which results are correct. Without `replayed_mailboxes`, all partitions replay."""

    replay_time: float = math.inf
    replayed_mailboxes: Collection[str] | None = None
    drained_nodes: Collection[int] = ()

    def get_replay_time(self, mailbox: str) -> float:
        return self.replay_time if self.replayed_mailboxes is None or mailbox in self.replayed_mailboxes else math.inf

    def is_permanent_refusal(self, command: Command) -> bool:
        """A drained node refers an import to the other nodes."""
        if command.node in self.drained_nodes and command.reply.startswith("import 400"):
            return "has no slots" not in command.reply
        return bool(command.reply) and not command.reply.startswith(("OK", "NO [UNAVAILABLE]", "NO [OVERQUOTA]"))


def get_body(received_seconds: int) -> bytes:
    return SAMPLE_BODIES.get(received_seconds, b"")


def sum_bytes(messages: Iterable[Message]) -> int:
    return sum(len(get_body(message.received_seconds)) for message in messages)


def parse_uid_set(text: str) -> list[int]:
    ranges = [[int(bound) for bound in item.split(":")] for item in text.split(",")]
    return [uid for bounds in ranges for uid in range(bounds[0], bounds[-1] + 1)]


def renumber_messages(messages: Iterable[Message]) -> list[Message]:
    """After a replay, an import under a new UIDVALIDITY numbers each folder from above the gap."""
    positions: Counter[str] = Counter()
    renumbered = []
    for message in sorted(messages):
        positions[message.folder] += 1
        renumbered.append(message._replace(uid=max(message.uid, REPLAY_UID_GAP + positions[message.folder])))
    return renumbered


class MailboxModel:
    def __init__(self) -> None:
        self.messages: set[Message] = set()
        self.uid_validities = dict.fromkeys(FOLDERS, ANY_UID_VALIDITY)
        self.last_uids: dict[str, int] = {}
        self.skipped_uid_count = 0
        # An import that a replay interrupted may have begun these folders only afterwards, without a gap.
        self.folders_with_optional_gap: set[str] = set()
        # A new folder of such a name needs a greater value.
        self.retired_uid_validities: dict[str, int] = {}
        self.quota_bytes = 0
        # The last command, and the state before it.
        self.command = Command("import", "")
        self.previous_messages = set(self.messages)
        self.previous_uid_validities = dict(self.uid_validities)

    def add_messages(self, messages: list[Message]) -> None:
        self.messages.update(messages)
        self.last_uids.update((message.folder, message.uid) for message in sorted(messages))

    def skip_uids(self) -> None:
        """Also applies to folders that are created later, unless an import assigns their UIDs."""
        self.skipped_uid_count = REPLAY_UID_GAP
        self.last_uids = {name: uid + REPLAY_UID_GAP for name, uid in self.last_uids.items()}

    def allow_restored_gaps(self, snapshot: Snapshot) -> None:
        """A restore that a replay interrupted numbers the folders that it began afterwards from above the gap."""
        renumbered = renumber_messages(self.messages)
        folders = {message.folder for message in snapshot.messages if message.uid > REPLAY_UID_GAP}
        self.messages = {message for message in self.messages if message.folder not in folders}
        self.messages.update(message for message in renumbered if message.folder in folders)

    def rename_folder(self, source: str, target: str) -> None:
        def get_new_name(name: str) -> str:
            return target + name.removeprefix(source) if f"{name}/".startswith(f"{source}/") else name

        self.messages = {message._replace(folder=get_new_name(message.folder)) for message in self.messages}
        self.uid_validities = {get_new_name(name): value for name, value in self.uid_validities.items()}
        self.last_uids = {get_new_name(name): uid for name, uid in self.last_uids.items()}

    def transfer_messages(self, command: Command, messages: list[Message]) -> Iterator[Finding]:
        exceeds_quota = command.kind == "copy" and 0 < self.quota_bytes < sum_bytes([*self.messages, *messages])
        is_refused = "[OVERQUOTA]" in command.reply
        if (is_refused or command.reply == "OK") and is_refused != exceeds_quota:
            yield "wrong_quota", str(command)
        if is_refused:
            return
        if command.copied_uids and command.target in self.folders_with_optional_gap:
            self.folders_with_optional_gap.remove(command.target)
            if parse_uid_set(command.copied_uids.split()[-1])[0] < REPLAY_UID_GAP:
                self.last_uids[command.target] -= REPLAY_UID_GAP
        numbered_messages = enumerate(messages, self.last_uids.get(command.target, self.skipped_uid_count) + 1)
        copies = [message._replace(folder=command.target, uid=uid) for uid, message in numbered_messages]
        self.add_messages(copies)
        if command.kind == "move":
            self.messages.difference_update(messages)
        expected_sets = [
            [self.uid_validities[command.target]],
            *([item.uid for item in side] for side in (messages, copies)),
        ]
        if command.reply == "OK" and copies and list(map(parse_uid_set, command.copied_uids.split())) != expected_sets:
            yield "missing_uid", str(command)

    def apply_command(self, command: Command, exported: Snapshot | None) -> Iterator[Finding]:
        """`exported` is the state of the source of a `restore`."""
        self.command = command
        self.previous_messages, self.previous_uid_validities = set(self.messages), dict(self.uid_validities)
        in_source = sorted(message for message in self.messages if message.folder == command.source)
        selected = [message for message in in_source if command.low_uid <= message.uid <= command.high_uid]
        match command.kind:
            case "import" if not self.last_uids:
                self.add_messages(SAMPLE_MESSAGES)
                self.uid_validities |= SAMPLE_UID_VALIDITIES
            case "restore" if exported is not None:
                self.add_messages(renumber_messages(exported.messages) if self.skipped_uid_count else exported.messages)
                self.uid_validities |= dict.fromkeys(exported.uid_validities, ANY_UID_VALIDITY)
                self.retired_uid_validities |= exported.uid_validities
            case "create":
                self.uid_validities[command.target] = ANY_UID_VALIDITY
            case "rename":
                self.rename_folder(command.source, command.target)
            case "delete":
                self.messages.difference_update(in_source)
                self.retired_uid_validities[command.source] = self.uid_validities.pop(command.source)
                self.last_uids.pop(command.source, None)
            case "copy" | "move":
                yield from self.transfer_messages(command, selected)
            case "flag":
                self.messages.difference_update(selected)
                self.messages.update(message._replace(flags="\\Deleted") for message in selected)
            case "expunge":
                self.messages.difference_update(message for message in selected if "\\Deleted" in message.flags)

    def is_partial_result(self, snapshot: Snapshot) -> bool:
        """Without an OK, a command may have changed only some of its messages. RENAME is atomic."""
        before, after, actual = self.previous_messages, self.messages, set(snapshot.messages)
        if self.command.kind == "rename":
            return actual == before and snapshot.uid_validities.keys() == self.previous_uid_validities.keys()
        if self.command.kind in ("move", "flag"):
            if Counter(item.received_seconds for item in actual) != Counter(item.received_seconds for item in before):
                return False
        old_names, new_names = self.previous_uid_validities.keys(), self.uid_validities.keys()
        has_valid_names = old_names & new_names <= snapshot.uid_validities.keys() <= old_names | new_names
        return has_valid_names and before & after <= actual <= before | after

    def check_snapshot(self, snapshot: Snapshot) -> Iterator[Finding]:
        """Adopts the state of `snapshot` afterwards, so that one error is reported once."""
        context = f"{describe_snapshot(snapshot)}, after {self.command}"
        is_confirmed = self.command.reply == "OK"
        wrong_names = snapshot.uid_validities.keys() ^ self.uid_validities.keys()
        if wrong_names or sorted(snapshot.messages) != sorted(self.messages):
            if is_confirmed or not self.is_partial_result(snapshot):
                missing, extra = self.messages - set(snapshot.messages), set(snapshot.messages) - self.messages
                differences = [f"{len(messages)} {sorted(messages)[:2]}" for messages in (missing, extra)]
                yield "wrong_state", f"{context}: folders={wrong_names} missing={differences[0]} extra={differences[1]}"
        for name, uid_validity in snapshot.uid_validities.items():
            allowed = {self.uid_validities.get(name), None if is_confirmed else self.previous_uid_validities.get(name)}
            is_changed = name not in wrong_names and allowed.isdisjoint((uid_validity, ANY_UID_VALIDITY))
            is_reused = uid_validity not in allowed and uid_validity <= self.retired_uid_validities.get(name, 0)
            if is_changed or is_reused:
                yield "changed_uid_validity", f"{context}: {name} has uid_validity={uid_validity}, expected {allowed}"
        self.messages, self.uid_validities = set(snapshot.messages), dict(snapshot.uid_validities)
        self.quota_bytes = snapshot.quota_kib * 1024


def describe_snapshot(snapshot: Snapshot) -> str:
    return f"{snapshot.mailbox} on node {snapshot.node} at {snapshot.start:.3f}"


def check_derived_values(snapshot: Snapshot) -> Iterator[Finding]:
    """Checks bodies, search results, IDLE and the quota against the messages of the same snapshot."""
    context = describe_snapshot(snapshot)
    if corrupt := [seconds for seconds, digest in snapshot.digests if digest != compute_digest(get_body(seconds))]:
        yield "corrupt_body", f"{context}: received_seconds={corrupt[:5]}"
    matches = {message[:2] for message in snapshot.messages if TOPICS[0].encode() in get_body(message.received_seconds)}
    hits = {(folder, uid) for folder, uids in snapshot.search_hits.items() for uid in uids}
    if hits != matches:
        yield "search_miss" if matches - hits else "false_search_hit", f"{context}: {sorted(hits ^ matches)[:5]}"
    if snapshot.idle_count not in (None, sum(message.folder == "INBOX" for message in snapshot.messages)):
        yield "missed_notification", f"{context}: idle_count={snapshot.idle_count}"
    used_bytes = sum_bytes(snapshot.messages)
    if snapshot.quota_kib and not 0 <= snapshot.used_kib * 1024 - used_bytes < 1024:
        yield "wrong_quota", f"{context}: used_kib={snapshot.used_kib}, but used_bytes={used_bytes}"
    for size_bytes, reply in snapshot.rcpt_replies:
        if reply.startswith("250" if used_bytes + size_bytes > snapshot.quota_kib * 1024 else "452 4.2.2"):
            yield "wrong_quota", f"{context}: used_bytes={used_bytes} and SIZE={size_bytes} got {reply}"


def check_sequences(sequences: dict[str, list[Command | Snapshot]], actions: OperatorActions) -> Iterator[Finding]:
    snapshots = [event for events in sequences.values() for event in events if isinstance(event, Snapshot)]
    last_snapshots = {snapshot.mailbox: snapshot for snapshot in snapshots}
    for mailbox, events in sequences.items():
        model, replay_time = MailboxModel(), actions.get_replay_time(mailbox)
        for event in events:
            if isinstance(event, Command):
                if event.start >= replay_time and not model.skipped_uid_count:
                    model.skip_uids()
                yield from model.apply_command(event, last_snapshots.get(event.source))
                if actions.is_permanent_refusal(event):
                    yield "permanent_refusal", str(event)
            else:
                if model.command is events[0] and model.command.start < replay_time <= event.start:
                    model.folders_with_optional_gap = set(model.last_uids)
                    if model.command.kind == "restore":
                        model.allow_restored_gaps(event)
                yield from model.check_snapshot(event)
                yield from check_derived_values(event)
        if mailbox not in last_snapshots or not last_snapshots[mailbox].is_final:
            yield "unreadable_folder", f"{mailbox} has no final snapshot"
