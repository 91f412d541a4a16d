"""Changes one thing in a correct single-writer sequence and expects the model to name the violated rule."""

import unittest

from history import Command, Message, Snapshot
from mailbox_model import REPLAY_UID_GAP, OperatorActions, check_sequences, sum_bytes
from maildir import SAMPLE_MESSAGES, SAMPLE_UID_VALIDITIES
from messages import TOPICS

COPIES = [message._replace(folder="A", uid=uid) for uid, message in enumerate(SAMPLE_MESSAGES[:3], 1)]


def create_snapshot(messages: list[Message], mailbox: str = "user", **uid_validities: int) -> Snapshot:
    snapshot = Snapshot(mailbox, 0, 0, True, SAMPLE_UID_VALIDITIES | {"Junk": 2} | uid_validities, messages)
    for message in messages:
        if message.received_seconds % len(TOPICS) == 0:
            snapshot.search_hits.setdefault(message.folder, []).append(message.uid)
    snapshot.used_kib, snapshot.quota_kib = (sum_bytes(messages) + 1023) // 1024, 4096
    return snapshot


class MailboxModelTest(unittest.TestCase):
    def setUp(self) -> None:
        self.imported = create_snapshot(SAMPLE_MESSAGES)
        self.created = create_snapshot(SAMPLE_MESSAGES, A=7)
        self.command = Command("copy", "user", "INBOX", "A", 1, 8, reply="OK", copied_uids="7 2,5,8 1:3")
        self.copied = create_snapshot(SAMPLE_MESSAGES + COPIES, A=7)
        self.events: list[Command | Snapshot] = [Command("import", "user", reply="OK"), self.imported]
        self.events += [Command("create", "user", target="A", reply="OK"), self.created, self.command, self.copied]
        self.sequences = {"user": self.events}
        self.actions = OperatorActions(replay_time=1.0)

    def assert_rules(self, *expected_rules: str) -> None:
        self.assertEqual({rule for rule, _ in check_sequences(self.sequences, self.actions)}, set(expected_rules))

    def assert_result(self, messages: list[Message], *expected_rules: str, **uid_validities: int) -> None:
        self.events[-1] = create_snapshot(messages, self.events[-1].mailbox, **uid_validities)
        self.assert_rules(*expected_rules)

    def test_detects_missing_duplicated_or_changed_copy(self) -> None:
        self.assert_rules()
        for copies in COPIES[:2], [*COPIES, COPIES[0]._replace(uid=4)], [*COPIES[:2], COPIES[2]._replace(flags="x")]:
            self.assert_result(SAMPLE_MESSAGES + copies, "wrong_state", A=7)

    def test_detects_wrong_copyuid(self) -> None:
        for self.command.copied_uids in "", "7 2,5,8 2:4", "8 2,5,8 1:3":
            self.assert_rules("missing_uid")

    def test_requires_uid_gap_after_replay_and_rejects_it_before(self) -> None:
        self.command.start = self.actions.replay_time
        self.assert_rules("missing_uid", "wrong_state")
        self.command.copied_uids = f"7 2,5,8 {REPLAY_UID_GAP + 1}:{REPLAY_UID_GAP + 3}"
        copies = [message._replace(uid=message.uid + REPLAY_UID_GAP) for message in COPIES]
        self.assert_result(SAMPLE_MESSAGES + copies, A=7)
        self.command.start = 0
        self.assert_rules("missing_uid", "wrong_state")

    def test_allows_imported_folder_without_gap_only_if_the_replay_interrupted_the_import(self) -> None:
        self.command.target, self.command.start = "Archive", self.actions.replay_time
        for self.imported.start, allowed_gaps in (0, [REPLAY_UID_GAP]), (self.actions.replay_time, [0, REPLAY_UID_GAP]):
            for gap in 0, 1, REPLAY_UID_GAP:
                last_uid = SAMPLE_MESSAGES[-1].uid + gap
                copies = [copy._replace(folder="Archive", uid=last_uid + copy.uid) for copy in COPIES]
                self.command.copied_uids = f"{SAMPLE_UID_VALIDITIES['Archive']} 2,5,8 {copies[0].uid}:{copies[-1].uid}"
                expected_rules = () if gap in allowed_gaps else ("missing_uid", "wrong_state")
                self.assert_result(SAMPLE_MESSAGES + copies, *expected_rules, A=7)

    def test_requires_uid_gap_only_in_replayed_mailboxes(self) -> None:
        self.command.start = self.actions.replay_time
        self.actions.replayed_mailboxes = ["other"]
        self.assert_rules()
        self.actions.replayed_mailboxes = ["user"]
        self.assert_rules("missing_uid", "wrong_state")

    def test_requires_uids_above_the_gap_for_a_restore_after_a_replay(self) -> None:
        self.events = [Command("restore", "other", "user", start=1.0, reply="OK"), create_snapshot([], "other")]
        self.sequences["other"] = self.events
        new_values = {name: value + 1 for name, value in self.copied.uid_validities.items()}
        renumbered = [
            message._replace(uid=REPLAY_UID_GAP + position)
            for folder in new_values
            for position, message in enumerate((item for item in self.copied.messages if item.folder == folder), 1)
        ]
        self.assert_result(renumbered, **new_values)
        self.assert_result(self.copied.messages, "wrong_state", **new_values)

        # A restore that the replay interrupts may have a gap in some folders, each as a whole.
        self.events[0].start = 0
        mixed = [message for message in renumbered if message.folder == "A"] + SAMPLE_MESSAGES
        for messages, expected_rules in (mixed, ()), (mixed[1:] + COPIES[:1], ("wrong_state",)):
            self.events[-1] = create_snapshot(messages, "other", **new_values)
            self.events[-1].start = self.actions.replay_time
            self.assert_rules(*expected_rules)

    def test_allows_only_a_drained_node_to_refuse_an_import_for_lack_of_slots(self) -> None:
        refused = Command("import", "user", node=2, reply="import 400 {'error': 'This node has no slots'}")
        self.events += [refused, self.copied]
        self.assert_rules("permanent_refusal")
        self.actions.drained_nodes = [2]
        self.assert_rules()
        refused.reply = "import 400 {'error': 'The import is refused'}"
        self.assert_rules("permanent_refusal")

    def test_requires_each_message_of_unconfirmed_move_in_one_folder(self) -> None:
        self.command.kind, self.command.reply = "move", ""
        for moved_count in range(4):
            self.assert_result(SAMPLE_MESSAGES[moved_count:] + COPIES[:moved_count], A=7)
        self.assert_result(SAMPLE_MESSAGES[1:] + COPIES[:2], "wrong_state", A=7)
        self.assert_result(SAMPLE_MESSAGES[2:] + COPIES[:1], "wrong_state", A=7)

    def test_requires_atomic_rename(self) -> None:
        self.events += [Command("rename", "user", "A", "B"), self.copied]
        self.assert_rules()
        renamed = [message._replace(folder="B") for message in COPIES]
        self.assert_result(SAMPLE_MESSAGES + renamed, B=7)
        self.assert_result(SAMPLE_MESSAGES + renamed, "changed_uid_validity", B=8)
        self.assert_result(SAMPLE_MESSAGES + renamed[:1] + COPIES[1:], "wrong_state", A=7, B=7)

    def test_detects_undone_delete_and_reused_uid_validity(self) -> None:
        self.events += [Command("delete", "user", "A", reply="OK"), self.created]
        self.assert_rules("wrong_state", "changed_uid_validity")
        self.assert_result(SAMPLE_MESSAGES)
        self.events += self.events[2:4]
        self.assert_rules("changed_uid_validity")
        self.assert_result(SAMPLE_MESSAGES, A=8)

    def test_detects_ignored_flag_change_and_expunge(self) -> None:
        for command in Command("flag", "user", "INBOX", reply="OK"), Command("expunge", "user", "INBOX", reply="OK"):
            self.events[6:] = [command, self.copied]
            self.assert_rules("wrong_state")

    def test_detects_message_imported_twice(self) -> None:
        self.events += [self.events[0], self.copied]
        self.assert_rules()
        self.assert_result([*self.copied.messages, SAMPLE_MESSAGES[0]._replace(uid=5000)], "wrong_state", A=7)

    def test_detects_incomplete_export(self) -> None:
        self.events = [Command("restore", "other", "user", reply="OK"), create_snapshot([], "other")]
        self.sequences["other"] = self.events
        new_values = {name: value + 1 for name, value in self.copied.uid_validities.items()}
        self.assert_result(self.copied.messages, **new_values)
        self.assert_result(self.copied.messages[1:], "wrong_state", **new_values)
        self.assert_result(self.copied.messages, "changed_uid_validity", A=7)

    def test_detects_wrong_quota_decision_for_copy(self) -> None:
        self.created.quota_kib = self.created.used_kib
        self.assert_rules("wrong_quota")
        self.command.reply = "NO [OVERQUOTA]"
        self.assert_result(SAMPLE_MESSAGES, A=7)
        self.assert_result(SAMPLE_MESSAGES + COPIES[:1], "wrong_state", A=7)
        self.created.quota_kib *= 2
        self.assert_result(SAMPLE_MESSAGES, "wrong_quota", A=7)

    def test_detects_permanent_refusal(self) -> None:
        self.command.reply = "NO [TRYCREATE]"
        self.assert_rules("permanent_refusal")

    def test_detects_wrong_derived_values(self) -> None:
        for field_name, value, expected_rule in (
            ("used_kib", 1, "wrong_quota"),
            ("rcpt_replies", [(1, "452 4.2.2")], "wrong_quota"),
            ("rcpt_replies", [(4096 * 1024, "250")], "wrong_quota"),
            ("idle_count", 399, "missed_notification"),
            ("search_hits", {}, "search_miss"),
            ("digests", [(COPIES[0].received_seconds, "0")], "corrupt_body"),
            ("is_final", False, "unreadable_folder"),
        ):
            with self.subTest(field_name):
                self.setUp()
                setattr(self.copied, field_name, value)
                self.assert_rules(expected_rule)
