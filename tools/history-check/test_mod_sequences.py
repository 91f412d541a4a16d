"""Checks that each rule about mod-sequences reports a history that violates it, and accepts concurrent changes."""

import unittest

from caching_client import FolderCache
from history import FlagListing
from mod_sequences import check_mod_sequences


def create_listing(start: float, highest: int, *messages: tuple[int, str, int], is_cache: bool = False) -> FlagListing:
    return FlagListing("user0", "INBOX", 0, is_cache, start, start + 1, 7, highest, list(messages))


def create_cache(start: float, highest: int, flags_by_uid: dict[int, str]) -> FlagListing:
    return create_listing(start, highest, *((uid, flags, 0) for uid, flags in flags_by_uid.items()), is_cache=True)


class ModSequenceTest(unittest.TestCase):
    def assert_rules(self, expected_rules: set[str], *listings: FlagListing) -> None:
        first_listing = create_listing(0, 5, (1, "", 4), (2, "", 5))
        self.assertEqual({rule for rule, _ in check_mod_sequences([first_listing, *listings])}, expected_rules)

    def test_lower_values(self) -> None:
        self.assert_rules({"lower_mod_sequence"}, create_listing(2, 4, (1, "", 4)))
        self.assert_rules({"lower_mod_sequence"}, create_listing(2, 6, (1, "", 3)))
        self.assert_rules({"lower_mod_sequence"}, create_cache(2, 9, {1: ""}), create_listing(4, 6, (1, "", 4)))
        self.assert_rules(set(), create_listing(0.5, 4, (1, "", 4)))

    def test_changed_flags_under_one_value(self) -> None:
        self.assert_rules({"reused_mod_sequence"}, create_listing(0.5, 6, (1, "\\Seen", 4)))

    def test_missed_change(self) -> None:
        listing = create_listing(4, 6, (1, "\\Seen", 6), (2, "", 5))
        self.assert_rules({"wrong_cache"}, create_cache(2, 6, {1: "", 2: ""}), listing)
        self.assert_rules({"wrong_cache"}, create_cache(2, 5, {1: ""}), listing)
        self.assert_rules(set(), create_cache(2, 5, {1: "", 2: ""}), listing)

    def test_missed_expunge(self) -> None:
        listings = [create_listing(start, 6, (1, "", 4)) for start in (2, 6)]
        self.assert_rules({"wrong_cache"}, create_cache(4, 6, {1: "", 2: ""}), *listings)
        self.assert_rules(set(), create_cache(2.5, 5, {1: "", 2: ""}), *listings)

    def test_cache_adopts_a_value_only_at_the_tagged_response(self) -> None:
        cache = FolderCache()
        lines = ["* 1 FETCH (UID 1 FLAGS (\\Seen) MODSEQ (9))", "* 2 FETCH (UID 2 FLAGS ())", "* VANISHED 2:3"]
        cache.apply_responses("NOOP", lines, 0)
        self.assertEqual((cache.flags, cache.highest_mod_sequence), ({1: {"\\Seen"}}, 0))
        cache.apply_responses("NOOP", [*lines, "tag OK"], 0)
        self.assertEqual(cache.highest_mod_sequence, 9)
        cache.apply_responses("NOOP", [*lines, "tag OK [HIGHESTMODSEQ 7]"], 0)
        self.assertEqual(cache.highest_mod_sequence, 7)
