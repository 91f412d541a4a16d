"""Checks that each accepted message is readable, or that the output of `cluster list-lost` accounts for it."""

import math
import re
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass

from history import Transaction
from safety import Finding, History

ITEM_LINE = re.compile(r"^(\d+-\d+-\d+)  (\S+)$", re.MULTILINE)
RANGE_LINE = re.compile(r"^unknown  (\S+)-(\d+) to (?:end|\S+-(\d+))  from node \d+ for (any )?partition", re.MULTILINE)


def parse_queue_id(queue_id: str) -> tuple[str, int]:
    """Returns the stream, which starts with its node id, and the sequence."""
    stream, _, sequence = queue_id.rpartition("-")
    return stream, int(sequence or 0)


@dataclass
class UnknownRange:
    stream: str
    first_sequence: int
    last_sequence: float
    is_for_any_partition: bool

    def contains_id(self, queue_id: str) -> bool:
        stream, sequence = parse_queue_id(queue_id)
        return stream == self.stream and self.first_sequence <= sequence <= self.last_sequence


class LossChecker:
    """A delivery is a pair of key and mailbox. `report` is empty unless two members of a copyset were lost."""

    def __init__(self, history: History, report: str) -> None:
        self.history = history
        self.ranges = [
            UnknownRange(stream, int(first), int(last) if last else math.inf, bool(any_partition))
            for stream, first, last, any_partition in RANGE_LINE.findall(report)
        ]
        self.readable_deliveries = {
            (folder.keys.get(uid, ""), mailbox)
            for (mailbox, _), folder in history.current_folders.items()
            for uid in folder.audited_uids
        }
        self.deleted_deliveries = {
            (folder.keys.get(uid, ""), mailbox)
            for (mailbox, _, _), folder in history.folders.items()
            for uid in folder.deleted_uids
        }
        self.listed_deliveries: set[tuple[str, str]] = set()
        self.unmatched_items: list[tuple[str, str]] = []
        # The deliveries to these mailboxes are not recorded.
        cached_mailboxes = {listing.mailbox for listing in history.flag_listings}
        by_queue_id = {transaction.queue_id: transaction for transaction in history.transactions.values()}
        for queue_id, mailbox in sorted(set(ITEM_LINE.findall(report)), key=lambda item: parse_queue_id(item[0])):
            transaction = by_queue_id.get(queue_id) or self.find_transaction_without_id(queue_id, mailbox)
            if transaction is not None and mailbox in transaction.mailboxes:
                self.listed_deliveries.add((transaction.key, mailbox))
            elif mailbox not in cached_mailboxes:
                self.unmatched_items.append((queue_id, mailbox))

    def find_transaction_without_id(self, queue_id: str, mailbox: str) -> Transaction | None:
        """Returns an unmatched, unanswered transaction that was open on the node that assigned `queue_id`."""
        stream, sequence = parse_queue_id(queue_id)
        min_time, max_time = -math.inf, math.inf
        candidates: list[Transaction] = []
        for transaction in self.history.transactions.values():
            other_stream, other_sequence = parse_queue_id(transaction.queue_id)
            if other_stream == stream and other_sequence < sequence:
                min_time = max(min_time, transaction.start)
            elif other_stream == stream:
                max_time = min(max_time, transaction.end)
            elif (
                transaction.outcome == "unanswered"
                and stream.startswith(f"{transaction.node}-")
                and mailbox in transaction.mailboxes
                and (transaction.key, mailbox) not in self.readable_deliveries
                and (transaction.key, mailbox) not in self.listed_deliveries
            ):
                candidates.append(transaction)
        return min(
            (candidate for candidate in candidates if candidate.start <= max_time and candidate.end >= min_time),
            key=lambda candidate: ((candidate.key, mailbox) in self.deleted_deliveries, candidate.end),
            default=None,
        )

    def is_absence_allowed(self, transaction: Transaction, mailbox: str) -> bool:
        """Whether the delivery record of an unlisted message can have been lost."""
        if transaction.is_append:
            insert = min(self.history.inserts[transaction.key, mailbox], key=lambda operation: operation.start)
            folder = self.history.folders.get((mailbox, insert.folder, insert.uid_validity))
            if folder is None or insert.low_uid <= folder.last_retained_uid:
                return False
        ranges = [id_range for id_range in self.ranges if id_range.contains_id(transaction.queue_id)]
        if mailbox in self.history.reset_mailboxes:
            return bool(ranges)
        was_delivered = (transaction.key, mailbox) in self.history.visible_times
        return not was_delivered and any(id_range.is_for_any_partition for id_range in ranges)

    def check_losses(self) -> Iterator[Finding]:
        yield from self.check_report()
        yield from self.check_missing_messages()
        yield from self.check_unidentified_uids()

    def check_report(self) -> Iterator[Finding]:
        """Neither the list nor a range may name a message that has a copy."""
        for queue_id, mailbox in self.unmatched_items:
            yield "wrong_loss_list", f"{mailbox}: queue_id={queue_id} matches no unreadable message"
        for key, mailbox in sorted(self.listed_deliveries & self.readable_deliveries):
            yield "wrong_loss_list", f"{mailbox}: listed but readable: {self.history.transactions[key]}"
        for key in sorted(self.history.transactions.keys() & {key for key, _ in self.readable_deliveries}):
            queue_id = self.history.transactions[key].queue_id
            if id_range := next((id_range for id_range in self.ranges if id_range.contains_id(queue_id)), None):
                yield "wrong_loss_range", f"queue_id={queue_id} is readable, but is in {id_range}"

    def check_missing_messages(self) -> Iterator[Finding]:
        accounted = self.deleted_deliveries | self.listed_deliveries
        for (mailbox, name), folder in self.history.current_folders.items():
            for uid in sorted(folder.keys.keys() & folder.final_uids):
                accounted.add((folder.keys[uid], mailbox))
                if uid not in folder.audited_uids and (folder.keys[uid], mailbox) not in self.listed_deliveries:
                    yield "lost", f"{mailbox} {name} uid={uid} key={folder.keys[uid]} is unreadable"
        for transaction in self.history.transactions.values():
            for mailbox in sorted(set(transaction.mailboxes)):
                is_missing = transaction.outcome == "accepted" and (transaction.key, mailbox) not in accounted
                if is_missing and not self.is_absence_allowed(transaction, mailbox):
                    yield "lost", f"{mailbox}: {transaction}"

    def check_unidentified_uids(self) -> Iterator[Finding]:
        """A listed delivery explains one UID that was never readable, or two after a COPY."""
        uid_counts = Counter(self.listed_deliveries)
        moved_deliveries = {
            (folder.keys.get(uid, ""), mailbox)
            for (mailbox, _, _), folder in self.history.folders.items()
            for uid in folder.moved_uids
        }
        for key, mailbox in self.listed_deliveries - moved_deliveries:
            uid_counts[key, mailbox] += self.history.find_copy(self.history.transactions[key], mailbox) is not None
        unidentified_counts: Counter[str] = Counter()
        for (mailbox, _), folder in self.history.current_folders.items():
            identified_uids = folder.keys.keys() - folder.moved_uids.difference(folder.final_uids)
            uid_counts -= Counter((folder.keys[uid], mailbox) for uid in identified_uids)
            unidentified_counts[mailbox] += len(set(folder.final_uids).difference(folder.keys, folder.audited_uids))
        unidentified_counts -= Counter(mailbox for _, mailbox in uid_counts.elements())
        for mailbox, excess_count in unidentified_counts.items():
            yield "wrong_loss_list", f"{mailbox}: {excess_count} UIDs were never readable and are not listed"
