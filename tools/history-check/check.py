"""Checks a recorded history against the guarantees. Exits with status 1 if one is violated."""

import argparse
import json
import math
import re
import sys
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path

from history import Command, Transaction, read_events
from losses import LossChecker
from mailbox_model import OperatorActions, check_sequences
from mod_sequences import check_mod_sequences
from safety import Finding, History

MAX_TAKEOVER_SECONDS = 3.0
MAX_ACKNOWLEDGMENT_P999_SECONDS = 0.25
MAX_MAILBOX_P99_SECONDS = 30.0
# Mail that a node accepted this long before a fault counts as possibly in flight.
IN_FLIGHT_SECONDS = 5.0
EXAMPLE_COUNT = 8
TABLE_HEADER = (
    "| Interval | Seconds | Accepted/s | Refused | No reply | Of those, delivered | Acknowledgment p99.9, other nodes (ms) "
    "| To mailbox p99 (s) | To mailbox max, faulted nodes (s) |\n" + "|---" * 9 + "|"
)


@dataclass
class Interval:
    """The duration of a fault on `nodes`. With `is_failover`, one node has stopped and the failover targets apply.

    With `keeps_running`, as for a full disk, `nodes` must not refuse a TCP connection.
    """

    name: str
    start: float
    end: float
    nodes: list[int] = field(default_factory=list)
    is_failover: bool = False
    keeps_running: bool = False


def compute_quantile(values: list[float], fraction: float) -> float:
    return sorted(values)[math.ceil(fraction * len(values)) - 1] if values else 0.0


class IntervalStatistics:
    def __init__(self, history: History, interval: Interval) -> None:
        self.interval = interval
        self.outcome_counts: Counter[str] = Counter()
        self.max_takeover_seconds = 0.0
        acknowledgment_delays: list[float] = []
        mailbox_delays: list[float] = []
        for transaction in history.transactions.values():
            if transaction.is_append:
                continue
            is_faulted = transaction.node in interval.nodes
            is_accepted = transaction.outcome == "accepted"
            if is_faulted and is_accepted and interval.start - IN_FLIGHT_SECONDS <= transaction.end < interval.end:
                self.max_takeover_seconds = max([self.max_takeover_seconds, *get_mailbox_delays(history, transaction)])
            if not interval.start <= (transaction.start or transaction.end) < interval.end:
                continue
            self.outcome_counts[transaction.outcome] += 1
            if is_accepted:
                mailbox_delays += get_mailbox_delays(history, transaction)
            elif transaction.outcome == "unanswered" and get_mailbox_delays(history, transaction):
                self.outcome_counts["delivered_unanswered"] += 1
            if transaction.start and not is_faulted:
                acknowledgment_delays.append(transaction.end - transaction.start)
        self.acknowledgment_p999_seconds = compute_quantile(acknowledgment_delays, 0.999)
        self.mailbox_p99_seconds = compute_quantile(mailbox_delays, 0.99)

    def check_failover(self) -> Iterator[Finding]:
        if self.max_takeover_seconds > MAX_TAKEOVER_SECONDS:
            yield "slow_takeover", f"{self.interval.name}: {self.max_takeover_seconds:.2f} s"
        if self.acknowledgment_p999_seconds > MAX_ACKNOWLEDGMENT_P999_SECONDS:
            yield "slow_acknowledgment", f"{self.interval.name}: p99.9={self.acknowledgment_p999_seconds:.3f} s"

    def format_row(self) -> str:
        seconds, counts = self.interval.end - self.interval.start, self.outcome_counts
        return (
            f"| {self.interval.name} | {seconds:.0f} | {counts['accepted'] / seconds:.0f} | {counts['refused']} "
            f"| {counts['unanswered']} | {counts['delivered_unanswered']} | {self.acknowledgment_p999_seconds * 1000:.0f} "
            f"| {self.mailbox_p99_seconds:.2f} | {self.max_takeover_seconds:.2f} |"
        )


def get_mailbox_delays(history: History, transaction: Transaction) -> list[float]:
    """Returns upper bounds: each includes the wait for the next poll and that poll's latency."""
    visible_times = (history.visible_times.get((transaction.key, mailbox)) for mailbox in set(transaction.mailboxes))
    return [visible_time - transaction.end for visible_time in visible_times if visible_time is not None]


def check_running(history: History, interval: Interval) -> Iterator[Finding]:
    failures = [failure for failure in history.failures if interval.start <= failure.end < interval.end]
    stopped_nodes = {failure.node for failure in failures if failure.text == ConnectionRefusedError.__name__}
    for node in sorted(stopped_nodes.intersection(interval.nodes)):
        yield "stopped_node", f"{interval.name}: node={node}"


def check_replies(history: History, intervals: list[Interval]) -> Iterator[Finding]:
    """Only a node with a fault may leave a body without a reply."""
    for transaction in history.transactions.values():
        if transaction.outcome == "unanswered" and not transaction.is_append:
            start = transaction.start or transaction.end
            faults = (interval for interval in intervals if transaction.node in interval.nodes)
            if not any(fault.start <= transaction.end and start <= fault.end for fault in faults):
                yield "missing_reply", str(transaction)


def check_history(
    history: History, intervals: list[Interval], loss_report: str, actions: OperatorActions
) -> tuple[list[Finding], list[IntervalStatistics]]:
    losses = LossChecker(history, loss_report)
    findings = [*history.check_safety(losses.listed_deliveries, bool(loss_report)), *losses.check_losses()]
    findings += check_sequences(history.sequences, actions)
    findings += check_mod_sequences(history.flag_listings)
    if intervals:
        findings += check_replies(history, intervals)
    times = [transaction.start or transaction.end for transaction in history.transactions.values()]
    whole_run = Interval("Whole run", min(times, default=0), max(times, default=0) + 0.001)
    rows = [IntervalStatistics(history, interval) for interval in [*intervals, whole_run]]
    findings += [finding for row in rows if row.interval.is_failover for finding in row.check_failover()]
    for interval in intervals:
        if interval.keeps_running:
            findings += check_running(history, interval)
    if rows[-1].mailbox_p99_seconds > MAX_MAILBOX_P99_SECONDS:
        findings.append(("slow_delivery", f"p99={rows[-1].mailbox_p99_seconds:.1f} s"))
    return findings, rows


def print_counts(history: History) -> None:
    transactions = history.transactions.values()
    print("Transactions:", dict(Counter(transaction.outcome for transaction in transactions)))
    print("Of those, above 1 MB:", sum(transaction.size_bytes > 1_000_000 for transaction in transactions))
    refusals = (transaction for transaction in transactions if transaction.outcome == "refused")
    print("Refused after the body:", sum(transaction.start > 0 for transaction in refusals))
    print("IMAP operations:", dict(Counter(operation.kind for operation in history.operations)))
    commands = [event for events in history.sequences.values() for event in events if isinstance(event, Command)]
    print("Single-writer commands:", dict(Counter(command.kind for command in commands)))
    print("Of those, without OK:", dict(Counter(command.kind for command in commands if command.reply != "OK")))
    cache_count = sum(listing.is_cache for listing in history.flag_listings)
    print(f"Flag listings: {len(history.flag_listings) - cache_count} from servers, {cache_count} from caches")
    errors = [failure.text for failure in history.failures if failure.source != "audit"]
    errors += [transaction.refusals[0] for transaction in transactions if transaction.refusals]
    for text, count in Counter(re.sub(r"(?<=[a-z=])\d+", "N", error) for error in errors).most_common(20):
        print(f"{count:8} {text}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("history", type=Path, help="the output directory of record.py")
    parser.add_argument("--faults", type=Path, help="a JSON list of objects with the fields of Interval")
    parser.add_argument("--lost", type=Path, help="the output of `cluster list-lost`, after two losses in a copyset")
    parser.add_argument("--replay-time", type=float, default=math.inf, help="when partitions replayed the message log")
    parser.add_argument("--replayed-mailboxes", nargs="+", help="the single writers' addresses there, unless all did")
    parser.add_argument("--drained-nodes", type=int, nargs="+", default=[], help="the ids of nodes that were drained")
    options = parser.parse_args()
    intervals = [Interval(**fields) for fields in json.loads(options.faults.read_text())] if options.faults else []
    history = History(read_events(options.history))
    loss_report = options.lost.read_text() if options.lost else ""
    actions = OperatorActions(options.replay_time, options.replayed_mailboxes, options.drained_nodes)
    findings, rows = check_history(history, intervals, loss_report, actions)
    print_counts(history)
    print(TABLE_HEADER, *(row.format_row() for row in rows), sep="\n")
    evidence_by_rule: dict[str, list[str]] = defaultdict(list)
    for rule, evidence in findings:
        evidence_by_rule[rule].append(evidence)
    for rule, examples in evidence_by_rule.items():
        print(f"VIOLATION {rule}: {len(examples)}", *examples[:EXAMPLE_COUNT], sep="\n  ")
    print("FAILED" if findings else "PASSED")
    sys.exit(1 if findings else 0)


if __name__ == "__main__":
    main()
