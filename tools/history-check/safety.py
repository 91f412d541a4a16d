"""Checks a history for wrong answers. Each finding is a rule name and its evidence."""

import bisect
import itertools
import math
from collections import defaultdict
from collections.abc import Iterator

from history import FOLDERS, MAX_UID, Command, Event, Failure, FlagListing, Operation, Snapshot, Transaction

Finding = tuple[str, str]
READ_KINDS = ("list", "final", "fetch", "search", "insert")


def keep_earliest(times: dict[int, float], uids: list[int], event_time: float) -> None:
    for uid in uids:
        if event_time < times.get(uid, math.inf):
            times[uid] = event_time


def describe_read(read: Operation, uid: int) -> str:
    return f"{read.mailbox} {read.folder} uid={uid}: {read.kind} on node {read.node}, {read.start:.3f}-{read.end:.3f}"


class Transition:
    """Bounds on the time at which a one-way change, a flag or an expunge, applied to each UID."""

    def __init__(self, writes: list[Operation]) -> None:
        self.possible_times: dict[int, float] = {}
        self.certain_times: dict[int, float] = {}
        for write in writes:
            keep_earliest(self.possible_times, [write.low_uid], write.start)
            if write.is_confirmed:
                keep_earliest(self.certain_times, [write.low_uid], write.end)

    def is_possible(self, uid: int, read: Operation) -> bool:
        return self.possible_times.get(uid, math.inf) <= read.end

    def is_certain(self, uid: int, read: Operation) -> bool:
        return self.certain_times.get(uid, math.inf) < read.start


class FolderHistory:
    """The operations on one folder under one UIDVALIDITY. A confirmed `insert` counts as a fetch of its UID."""

    def __init__(self, operations: list[Operation]) -> None:
        self.reads = [operation for operation in operations if operation.kind in READ_KINDS]
        self.reads.sort(key=lambda read: read.end)
        self.flags = Transition([operation for operation in operations if operation.kind == "flag"])
        self.expunges = Transition([operation for operation in operations if operation.kind in ("expunge", "move")])
        self.deleted_uids = {operation.low_uid for operation in operations if operation.kind == "expunge"}
        self.moved_uids = {operation.low_uid for operation in operations if operation.kind == "move"}
        # Under a replaced UIDVALIDITY, the highest UID that is known to have survived.
        self.last_retained_uid = MAX_UID
        self.selects = [operation for operation in operations if operation.kind == "select"]
        self.visible_times: dict[int, float] = {}
        self.keys: dict[int, str] = {}
        for read in self.reads:
            keep_earliest(self.visible_times, read.uids, read.end)
            keep_earliest(self.flags.certain_times, read.flagged_uids, read.end)
            for uid, (key, _) in zip(read.uids, read.contents):
                if key:
                    self.keys.setdefault(uid, key)
        self.uids = sorted(self.visible_times)
        self.final_uids = next((read.uids for read in reversed(self.reads) if read.kind == "final"), [])
        audit_reads = itertools.takewhile(lambda read: read.kind != "final", reversed(self.reads))
        self.audited_uids = {uid for read in audit_reads if read.kind == "fetch" for uid in read.uids}

    def inherit_flags(self, previous: "FolderHistory") -> None:
        """A message may keep a flag that it got under an earlier UIDVALIDITY."""
        for uid, start_time in previous.flags.possible_times.items():
            key = previous.keys.get(uid)
            uids = [new_uid for new_uid, new_key in self.keys.items() if new_key == key]
            keep_earliest(self.flags.possible_times, uids if uid in self.keys else [uid, *uids], start_time)

    def copy_flag(self, copy: Operation, source: "FolderHistory") -> None:
        """A copy has a flag state that its original had at some time during the command."""
        uids = [uid for uid, key in self.keys.items() if key == copy.contents[0][0]]
        if source.flags.is_possible(copy.source_uid, copy):
            keep_earliest(self.flags.possible_times, uids, copy.start)
        if source.flags.is_certain(copy.source_uid, copy):
            keep_earliest(self.flags.certain_times, uids, -math.inf)

    def find_retained_keys(self, current: "FolderHistory") -> dict[int, str]:
        """A replay keeps a prefix of the folder. It includes each UID up to which all keys that both know agree."""
        common_uids = sorted(self.keys.keys() & current.keys.keys())
        last_uid = max(itertools.takewhile(lambda uid: self.keys[uid] == current.keys[uid], common_uids), default=0)
        return {uid: key for uid, key in current.keys.items() if uid <= last_uid and uid in self.visible_times}

    def check_reads(self, transactions: dict[str, Transaction], lost_uids: set[int]) -> Iterator[Finding]:
        """Checks linearizability: UIDs are assigned in ascending order, so a read covers every UID seen before it."""
        end_times = [read.end for read in self.reads]
        max_uids = list(itertools.accumulate((max(read.uids, default=0) for read in self.reads), max, initial=0))
        topics = {uid: transactions[key].topic for uid, key in self.keys.items() if key in transactions}
        for read in self.reads:
            high_uid = min(read.high_uid, max([max_uids[bisect.bisect_left(end_times, read.start)], *read.uids]))
            expected_uids = self.uids[bisect.bisect_left(self.uids, read.low_uid) : bisect.bisect(self.uids, high_uid)]
            if read.kind == "search":
                expected_uids = [uid for uid in expected_uids if topics.get(uid) == read.topic and uid not in lost_uids]
            for uid in sorted(set(expected_uids).difference(read.uids)):
                if self.expunges.is_possible(uid, read):
                    keep_earliest(self.expunges.certain_times, [uid], read.end)
                else:
                    yield "search_miss" if read.kind == "search" else "stale_read", describe_read(read, uid)
            for uid in read.uids:
                if self.expunges.is_certain(uid, read):
                    yield "expunge_undone", describe_read(read, uid)
                if read.kind == "search" and topics.get(uid, read.topic) != read.topic:
                    yield "false_search_hit", describe_read(read, uid)
            if read.kind not in ("search", "insert"):
                yield from self.check_flags(read)
            elif read.kind == "insert":
                # Only a copy can have its flag before the insert starts, and copy_flag records that as -inf.
                for uid in read.uids:
                    if -math.inf < self.flags.certain_times.get(uid, math.inf) < read.start:
                        yield "wrong_flag", describe_read(read, uid)
            if read.kind != "search":
                yield from self.check_contents(read, transactions)

    def check_selects(self) -> Iterator[Finding]:
        """EXISTS and UIDNEXT cover every UID seen before SELECT, and EXISTS counts nothing else below UIDNEXT."""
        # An element is the first time at which that UID or a higher one was seen.
        times = list(itertools.accumulate((self.visible_times[uid] for uid in reversed(self.uids)), min))[::-1]
        for select in self.selects:
            seen_count = bisect.bisect_left(times, select.start)
            assigned_count = bisect.bisect_left(self.uids, select.next_uid)
            min_count = seen_count - sum(time <= select.end for time in self.expunges.possible_times.values())
            max_count = assigned_count - sum(time < select.start for time in self.expunges.certain_times.values())
            if self.last_retained_uid != MAX_UID:
                # No final list follows under a replaced UIDVALIDITY, so its newest UIDs may never have been listed.
                max_count += max(0, select.next_uid - 1 - max(self.uids[-1:], default=0))
            if assigned_count < seen_count or not min_count <= select.message_count <= max_count:
                yield "wrong_count", f"{select}: expected {min_count} to {max_count} messages"

    def check_flags(self, read: Operation) -> Iterator[Finding]:
        flagged_uids = set(read.flagged_uids)
        for uid in read.uids:
            if not self.flags.is_possible(uid, read) if uid in flagged_uids else self.flags.is_certain(uid, read):
                yield "wrong_flag", describe_read(read, uid)

    def check_contents(self, read: Operation, transactions: dict[str, Transaction]) -> Iterator[Finding]:
        for uid, (key, digest) in zip(read.uids, read.contents):
            if key not in transactions or transactions[key].digest != digest:
                yield "corrupt_body", f"{describe_read(read, uid)}: key={key} digest={digest}"
            elif key != self.keys[uid]:
                yield "changed_uid", f"{describe_read(read, uid)}: key={key}, previously {self.keys[uid]}"


class History:
    def __init__(self, events: list[Event]) -> None:
        self.transactions = {event.key: event for event in events if isinstance(event, Transaction)}
        self.failures = [event for event in events if isinstance(event, Failure)]
        self.operations = [event for event in events if isinstance(event, Operation)]
        self.flag_listings = [event for event in events if isinstance(event, FlagListing)]
        self.sequences: dict[str, list[Command | Snapshot]] = defaultdict(list)
        for event in events:
            if isinstance(event, Command | Snapshot):
                self.sequences[event.mailbox].append(event)
        groups: dict[tuple[str, str, int], list[Operation]] = defaultdict(list)
        for operation in self.operations:
            if operation.kind != "insert" or operation.uids:
                groups[operation.mailbox, operation.folder, operation.uid_validity].append(operation)
        self.folders = {folder_id: FolderHistory(groups[folder_id]) for folder_id in sorted(groups)}
        self.current_folders = {folder_id[:2]: folder for folder_id, folder in self.folders.items()}
        # By key and mailbox.
        self.visible_times: dict[tuple[str, str], float] = {}
        self.inserts: dict[tuple[str, str], list[Operation]] = defaultdict(list)
        for operation in self.operations:
            if operation.kind == "insert":
                self.inserts[operation.contents[0][0], operation.mailbox].append(operation)
        self.reset_mailboxes: set[str] = set()
        for (mailbox, name, _), folder in self.folders.items():
            retained_keys: dict[int, str] = {}
            if folder is not (current := self.current_folders[mailbox, name]):
                self.reset_mailboxes.add(mailbox)
                current.inherit_flags(folder)
                retained_keys = folder.find_retained_keys(current)
                folder.last_retained_uid = max(retained_keys, default=0)
            for uid, key in (retained_keys | folder.keys).items():
                earlier_time = self.visible_times.get((key, mailbox), math.inf)
                self.visible_times[key, mailbox] = min(earlier_time, folder.visible_times[uid])
        for copy in self.operations:
            source_id = (copy.mailbox, FOLDERS[copy.folder == FOLDERS[0]], copy.source_uid_validity)
            if copy.source_uid and copy.source_uid in (source := self.folders[source_id]).flags.possible_times:
                for folder_id, folder in self.folders.items():
                    if folder_id[:2] == (copy.mailbox, copy.folder):
                        folder.copy_flag(copy, source)

    def find_copy(self, transaction: Transaction, mailbox: str) -> Operation | None:
        """Returns the only COPY or MOVE of the message in `mailbox`, if there is one."""
        inserts = self.inserts.get((transaction.key, mailbox), [])
        return max(inserts, key=lambda insert: insert.start) if len(inserts) > transaction.is_append else None

    def check_safety(self, lost_deliveries: set[tuple[str, str]], has_lost_majority: bool) -> Iterator[Finding]:
        """`lost_deliveries` holds the key and mailbox of each message that the cluster reports without a copy."""
        yield from self.check_completeness()
        for (mailbox, name, uid_validity), folder in self.folders.items():
            lost_uids = {uid for uid, key in folder.keys.items() if (key, mailbox) in lost_deliveries}
            yield from folder.check_reads(self.transactions, lost_uids - folder.audited_uids)
            yield from folder.check_selects()
            if folder is not self.current_folders[mailbox, name] and not has_lost_majority:
                yield "changed_uid_validity", f"{mailbox} {name}: uid_validity={uid_validity} was replaced"
        yield from self.check_deliveries()

    def check_completeness(self) -> Iterator[Finding]:
        accepted = [transaction for transaction in self.transactions.values() if transaction.outcome == "accepted"]
        if not accepted:
            yield "incomplete_history", "no transaction was accepted"
        mailboxes = {mailbox for transaction in accepted for mailbox in transaction.mailboxes}
        audited = {(read.mailbox, read.folder) for read in self.operations if read.kind == "final"}
        for folder_id in sorted(set(itertools.product(mailboxes, FOLDERS)) - audited):
            yield "incomplete_history", f"{folder_id} has no final list"
        yield from (("unreadable_folder", failure.text) for failure in self.failures if failure.source == "audit")
        for insert in itertools.chain.from_iterable(self.inserts.values()):
            if insert.is_confirmed and not insert.uids:
                yield "missing_uid", str(insert)
        for transaction in self.transactions.values():
            # Later replies in a pipeline, such as 554 to DATA, only follow from the first refusal.
            if transaction.refusals and not transaction.refusals[0].startswith("4"):
                yield "permanent_refusal", str(transaction)

    def check_deliveries(self) -> Iterator[Finding]:
        locations: dict[tuple[str, str, bool], str] = {}
        for (mailbox, name), folder in self.current_folders.items():
            last_indexes: dict[str, int] = {}
            for uid, key in sorted(folder.keys.items()):
                if (transaction := self.transactions.get(key)) is None:
                    continue  # check_contents reports it.
                location = f"{mailbox} {name} uid={uid}"
                copy = self.find_copy(transaction, mailbox)
                is_copy = copy is not None and copy.folder == name and copy.start <= folder.visible_times[uid]
                if locations.setdefault((key, mailbox, is_copy), location) != location:
                    yield "duplicate", f"{location} and {locations[key, mailbox, is_copy]}: {transaction}"
                    continue
                if is_copy:
                    continue
                if transaction.outcome in ("refused", "aborted") or mailbox not in transaction.mailboxes:
                    yield "delivered_refusal", f"{location}: {transaction}"
                needs_junk = transaction.is_spam or mailbox in transaction.junk_mailboxes
                if needs_junk and not transaction.is_append and name != "Junk":
                    yield "wrong_folder", f"{location}: {transaction}"
                if transaction.index < last_indexes.get(transaction.connection, 0):
                    yield "reordered", f"{location}: {transaction}"
                last_indexes[transaction.connection] = transaction.index
