"""Changes one thing in a correct history and expects the checker to name the violated rule."""

import itertools
import unittest
from dataclasses import replace
from random import Random

from check import Interval, check_history
from history import MAX_UID, Event, Failure, Operation, Transaction
from messages import compute_digest, create_message, format_envelope, identify_message
from mailbox_model import OperatorActions
from safety import History

OPEN_RANGE = "unknown  0-7-30 to end  from node 0 for any partition; last known append at 2027-01-01T00:00:00Z"
PARTITION_RANGE = "unknown  0-7-21 to 0-7-30  from node 0 for partition 4"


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
        self.loss_report = ""
        for sequence, transaction in zip((10, 20, 30), self.transactions):
            transaction.queue_id = f"0-7-{sequence}"
        self.events: list[Event] = [*self.transactions, self.poll, self.final, self.fetch, self.junk]

    def assert_rules(self, *expected_rules: str, failed_node: int = 0) -> None:
        intervals = [Interval("fault", 0, 20, [failed_node], True, True)]
        findings, _ = check_history(History(self.events), intervals, self.loss_report, OperatorActions())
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
        self.events[-1] = replace(self.events[-1], source_uid_validity=1, source_uid=3)
        self.junk.uids = junk_uids
        self.events.append(replace(self.junk, kind="fetch", contents=[("c", "C")] * len(junk_uids)))

    def move_last_message(self, is_confirmed: bool, junk_uids: list[int]) -> None:
        self.remove_last_message()
        self.events.append(Operation("move", 1, "user", "INBOX", 1, 3, 3, 6, 7, is_confirmed))
        self.copy_last_message(is_confirmed, junk_uids)

    def append_last_message(self) -> None:
        self.transactions[2].is_append = True
        self.events.append(Operation("insert", 0, "user", "INBOX", 1, 3, 3, 1, 1.1, True, [3], [], [("c", "C")]))

    def make_last_message_unreadable(self) -> None:
        self.fetch.uids, self.fetch.high_uid = [1, 2], 2

    def change_uid_validity(self) -> None:
        self.events.append(replace(self.fetch, start=2, end=3))
        self.final.uid_validity = self.fetch.uid_validity = 2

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
        self.loss_report = "0-7-30  user"
        self.assert_rules("wrong_loss_list")
        self.events.append(replace(self.fetch, start=4, end=5))
        self.make_last_message_unreadable()
        self.assert_rules()
        for self.loss_report in "", OPEN_RANGE:
            self.assert_rules("lost")

    def test_accepts_missing_message_only_inside_range(self) -> None:
        self.loss_report = OPEN_RANGE
        self.set_folder("ab")
        self.assert_rules()
        for self.loss_report in OPEN_RANGE.replace("-30", "-31"), OPEN_RANGE.replace("-7-", "-8-"):
            self.assert_rules("lost")

    def test_detects_range_with_readable_message(self) -> None:
        for self.loss_report in OPEN_RANGE, PARTITION_RANGE:
            self.assert_rules("wrong_loss_range")

    def test_detects_range_over_surviving_delivery_record(self) -> None:
        self.loss_report = OPEN_RANGE
        self.remove_last_message()
        self.assert_rules("lost", "stale_read")

    def test_applies_partition_range_only_after_new_uid_validity(self) -> None:
        self.loss_report = PARTITION_RANGE
        self.set_folder("ab")
        self.assert_rules("lost")
        self.change_uid_validity()
        self.assert_rules()

    def test_matches_unanswered_append_by_node_mailbox_and_time(self) -> None:
        self.append_last_message()
        self.transactions[2].outcome, self.transactions[2].queue_id = "unanswered", ""
        self.make_last_message_unreadable()
        self.transactions[2].start, self.transactions[2].end = 1.2, 1.3
        self.loss_report = "0-7-21  user"
        self.assert_rules()
        for self.loss_report in "1-7-21  user", "0-7-21  other", "0-7-19  user":
            self.assert_rules("lost", "wrong_loss_list")

    def test_accepts_missing_append_only_in_range_and_after_retained_prefix(self) -> None:
        self.loss_report = "0 messages have no copy left."
        self.append_last_message()
        self.events.append(replace(self.transactions[0], key="d", digest="D", index=3, outcome="unanswered"))
        self.set_folder("abcd")
        self.change_uid_validity()
        self.final.uids = self.fetch.uids = [1, 2]
        self.assert_rules("lost")
        self.loss_report = PARTITION_RANGE
        self.assert_rules()
        self.final.uids = self.fetch.uids = [1, 2, 4]
        self.fetch.contents = [("a", "A"), ("b", "B"), ("d", "D")]
        self.assert_rules("lost")

    def test_accepts_second_unreadable_uid_only_after_copy(self) -> None:
        self.loss_report = "0-7-30  user"
        self.change_uid_validity()
        self.make_last_message_unreadable()
        self.junk.uid_validity, self.junk.uids = 2, [1]
        self.assert_rules("wrong_loss_list")
        self.events.append(Operation("insert", 1, "user", "Junk", 1, 1, 1, 6, 7, True, [1], [], [("c", "C")]))
        self.assert_rules()
        self.events.append(Operation("move", 1, "user", "INBOX", 1, 3, 3, 6, 7, True))
        self.assert_rules("wrong_loss_list")

    def test_keeps_delivery_times_of_retained_prefix(self) -> None:
        self.loss_report = "0 messages have no copy left."
        self.final.uid_validity = self.fetch.uid_validity = 2
        self.assert_rules("slow_takeover")
        self.events.append(replace(self.poll, kind="fetch", low_uid=3, uids=[3], contents=[("c", "C")]))
        self.assert_rules()

    def test_detects_spam_in_inbox(self) -> None:
        self.transactions[0].is_spam = True
        self.assert_rules("wrong_folder")

    def test_detects_skipped_script(self) -> None:
        self.transactions[0].junk_mailboxes = self.transactions[0].mailboxes
        self.assert_rules("wrong_folder")

    def test_detects_missing_reply_on_node_without_fault(self) -> None:
        self.transactions[2].outcome = "unanswered"
        self.assert_rules("missing_reply", failed_node=1)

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

    def test_requires_a_flag_state_that_the_original_had_during_the_copy(self) -> None:
        for flag_time, valid_states in ((4, [True]), (6, [False, True]), (8, [False])):
            for is_confirmed, is_flagged in itertools.product((False, True), repeat=2):
                with self.subTest(flag_time=flag_time, is_confirmed=is_confirmed, is_flagged=is_flagged):
                    self.setUp()
                    self.events.append(Operation("flag", 1, "user", "INBOX", 1, 3, 3, flag_time, flag_time + 1, True))
                    self.final.flagged_uids = self.fetch.flagged_uids = [3]
                    self.junk.flagged_uids = [1] if is_flagged else []
                    self.copy_last_message(is_confirmed, [1])
                    self.assert_rules(*([] if is_flagged in valid_states else ["wrong_flag"]))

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

    def test_counts_unlisted_uids_only_under_replaced_uid_validity(self) -> None:
        select = replace(self.poll, kind="select", start=4, end=5, uids=[], message_count=4, next_uid=5)
        self.events.append(select)
        self.loss_report = "0 messages have no copy left."
        self.assert_rules("wrong_count")
        self.change_uid_validity()
        self.assert_rules()
        select.message_count = 5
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

    def test_detects_a_flag_that_precedes_its_append(self) -> None:
        self.append_last_message()
        self.events.append(Operation("flag", 1, "user", "INBOX", 1, 3, 3, 0, 0.5, True))
        self.poll.flagged_uids = self.final.flagged_uids = self.fetch.flagged_uids = [3]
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
        stored_message = b"Received: a\r\n\tb\r\n" + message
        response = f"RFC822.SIZE {len(stored_message)} {format_envelope('key', 'topic')}"
        self.assertEqual(identify_message(response, stored_message), ("key", compute_digest(message)))
        self.assertEqual(identify_message(response, b"Received: a\r\n\r\n" + message)[0], "")

    def test_rejects_envelope_or_size_of_another_message(self) -> None:
        message = create_message("key", "topic", 0, Random(0))
        for size_bytes, key in (len(message) + 1, "key"), (len(message), "other"):
            response = f"RFC822.SIZE {size_bytes} {format_envelope(key, 'topic')}"
            self.assertEqual(identify_message(response, message), ("key", response))
