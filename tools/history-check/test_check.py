"""Changes one thing in a correct history and expects the checker to name the violated rule."""

import unittest
from dataclasses import replace
from random import Random

from check import Interval, check_history
from history import MAX_UID, Event, Failure, Operation, Transaction
from messages import compute_digest, create_message, identify_message
from safety import History


class CheckerTest(unittest.TestCase):
    def setUp(self) -> None:
        self.transactions = [
            Transaction(key, "connection", index, 0, key.upper(), f"topic-{key}", 100, ["user"], "accepted", [], 1, 1.1)
            for index, key in enumerate("abc")
        ]
        self.poll = Operation("list", 1, "user", "INBOX", 1, 1, MAX_UID, 2, 3, True, [1, 2, 3])
        self.final = replace(self.poll, kind="final", start=10, end=11)
        self.fetch = replace(self.poll, kind="fetch", start=12, end=13, contents=[("a", "A"), ("b", "B"), ("c", "C")])
        self.junk = replace(self.final, folder="Junk", uids=[])
        self.listed_losses: list[tuple[str, str]] = []
        self.events: list[Event] = [*self.transactions, self.poll, self.final, self.fetch, self.junk]

    def assert_rules(self, *expected_rules: str, failed_node: int = 0) -> None:
        history = History(self.events, self.listed_losses)
        findings, _ = check_history(history, [Interval("fault", 0, 20, [failed_node], True, True)])
        self.assertEqual({rule for rule, _ in findings}, set(expected_rules))

    def set_folder(self, keys: str) -> None:
        self.poll.uids = self.final.uids = self.fetch.uids = list(range(1, len(keys) + 1))
        self.fetch.contents = [(key, key.upper()) for key in keys]

    def remove_last_message(self) -> None:
        self.events.append(replace(self.fetch, start=4, end=5))
        self.final.uids = self.fetch.uids = [1, 2]

    def copy_last_message(self, is_confirmed: bool, junk_uids: list[int]) -> None:
        uids = [1] if is_confirmed else []
        self.events.append(Operation("insert", 1, "user", "Junk", 1, 1, 1, 6, 7, is_confirmed, uids, [], [("c", "C")]))
        self.junk.uids = junk_uids
        self.events.append(replace(self.junk, kind="fetch", contents=[("c", "C")] * len(junk_uids)))

    def move_last_message(self, is_confirmed: bool, junk_uids: list[int]) -> None:
        self.remove_last_message()
        self.events.append(Operation("move", 1, "user", "INBOX", 1, 3, 3, 6, 7, is_confirmed))
        self.copy_last_message(is_confirmed, junk_uids)

    def test_accepts_correct_history(self) -> None:
        self.assert_rules()

    def test_accepts_unanswered_transaction_with_or_without_delivery(self) -> None:
        self.transactions[2].outcome = "unanswered"
        self.assert_rules()
        self.set_folder("ab")
        self.assert_rules()

    def test_detects_loss(self) -> None:
        self.set_folder("ac")
        self.assert_rules("lost")

    def test_detects_loss_after_delivery(self) -> None:
        self.remove_last_message()
        self.assert_rules("lost", "stale_read")

    def test_compares_unreadable_messages_with_loss_list(self) -> None:
        self.transactions[2].queue_id = "id"
        self.listed_losses.append(("id", "user"))
        self.assert_rules("wrong_loss_list")
        self.events.append(replace(self.fetch, start=4, end=5))
        self.fetch.uids, self.fetch.high_uid = [1, 2], 2
        self.assert_rules()
        self.listed_losses.clear()
        self.assert_rules("lost")

    def test_detects_unlisted_uid_that_was_never_readable(self) -> None:
        self.final.uids, self.fetch.high_uid = [1, 2, 3, 4], 3
        self.assert_rules("wrong_loss_list")

    def test_accepts_expunge(self) -> None:
        self.remove_last_message()
        self.events.append(Operation("expunge", 1, "user", "INBOX", 1, 3, 3, 6, 7))
        self.assert_rules()

    def test_accepts_copy(self) -> None:
        self.copy_last_message(True, [1])
        self.assert_rules()

    def test_accepts_unconfirmed_move(self) -> None:
        self.move_last_message(False, [1])
        self.assert_rules()

    def test_detects_repeated_copy(self) -> None:
        self.copy_last_message(False, [1, 2])
        self.assert_rules("duplicate")

    def test_detects_lost_copy(self) -> None:
        self.copy_last_message(True, [])
        self.assert_rules("stale_read")

    def test_detects_loss_in_unconfirmed_move(self) -> None:
        self.move_last_message(False, [])
        self.assert_rules("lost")

    def test_detects_wrong_or_missing_append_uid(self) -> None:
        self.transactions[2].is_append = True
        insert = Operation("insert", 0, "user", "INBOX", 1, 3, 3, 1, 1.1, True, [3], [], [("c", "C")])
        self.events.append(insert)
        self.assert_rules()
        insert.uids = []
        self.assert_rules("missing_uid")
        insert.uids = [2]
        self.assert_rules("changed_uid", "duplicate", "lost")

    def test_detects_wrong_message_count_or_next_uid(self) -> None:
        select = replace(self.poll, kind="select", start=4, end=5, uids=[], message_count=3, next_uid=4)
        self.events.append(select)
        self.assert_rules()
        for select.message_count, select.next_uid in (2, 4), (4, 5), (3, 3):
            self.assert_rules("wrong_count")

    def test_detects_duplicate(self) -> None:
        self.set_folder("abcb")
        self.assert_rules("duplicate")

    def test_detects_duplicate_in_other_folder(self) -> None:
        self.junk.uids = [1]
        self.events.append(replace(self.junk, kind="fetch", contents=[("a", "A")]))
        self.assert_rules("duplicate")

    def test_detects_reordering(self) -> None:
        self.set_folder("acb")
        self.assert_rules("reordered")

    def test_detects_delivered_refusal(self) -> None:
        self.transactions[1].outcome = "refused"
        self.assert_rules("delivered_refusal")

    def test_detects_delivery_to_refused_recipient(self) -> None:
        self.transactions[1].mailboxes = []
        self.assert_rules("delivered_refusal")

    def test_detects_changed_uid(self) -> None:
        self.events.append(replace(self.fetch, start=14, end=15, contents=[("a", "A"), ("c", "C"), ("b", "B")]))
        self.assert_rules("changed_uid")

    def test_detects_changed_uid_validity(self) -> None:
        self.final.uid_validity = self.fetch.uid_validity = 2
        self.assert_rules("changed_uid_validity", failed_node=1)

    def test_detects_corrupt_body(self) -> None:
        self.fetch.contents[1] = ("b", "other digest")
        self.assert_rules("corrupt_body")

    def test_detects_stale_read_but_accepts_concurrent_read(self) -> None:
        self.events.append(replace(self.poll, start=2.5, end=4, uids=[1, 2]))
        self.assert_rules()
        self.events.append(replace(self.poll, start=3.5, end=4, uids=[1, 2]))
        self.assert_rules("stale_read")

    def test_detects_undone_expunge(self) -> None:
        self.events.append(Operation("expunge", 1, "user", "INBOX", 1, 3, 3, 6, 7, True))
        self.assert_rules("expunge_undone")

    def test_detects_lost_flag(self) -> None:
        self.events.append(Operation("flag", 1, "user", "INBOX", 1, 3, 3, 6, 7, True))
        self.assert_rules("wrong_flag")

    def test_detects_wrong_search_result(self) -> None:
        self.events.append(replace(self.poll, kind="search", start=4, end=5, topic="topic-c", uids=[1]))
        self.assert_rules("search_miss", "false_search_hit")

    def test_detects_missing_audit(self) -> None:
        self.events.remove(self.junk)
        self.assert_rules("incomplete_history")

    def test_detects_stopped_node(self) -> None:
        self.events.append(Failure("connection", 0, "ConnectionRefusedError", 5))
        self.assert_rules("stopped_node")

    def test_detects_slow_takeover(self) -> None:
        self.poll.end = 4.2
        self.assert_rules("slow_takeover")

    def test_detects_slow_acknowledgment_only_on_other_nodes(self) -> None:
        self.transactions[0].end = 1.3
        self.assert_rules()
        self.assert_rules("slow_acknowledgment", failed_node=1)

    def test_identifies_message_only_behind_header_lines(self) -> None:
        message = create_message("key", "topic", 100, Random(0))
        self.assertEqual(identify_message(b"Received: a\r\n\tb\r\n" + message), ("key", compute_digest(message)))
        self.assertEqual(identify_message(b"Received: a\r\n\r\n" + message)[0], "")
