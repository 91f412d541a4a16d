"""Checks the mod-sequences (RFC 7162) in flag listings, and the caches that clients have derived from them."""

import bisect
import math
from collections import defaultdict
from collections.abc import Iterator

from history import FlagListing
from safety import Finding, keep_earliest


def describe_listing(listing: FlagListing) -> str:
    return (
        f"{listing.mailbox} {listing.folder} {'cache' if listing.is_cache else 'listing'} from node {listing.node}, "
        f"{listing.start:.3f}-{listing.end:.3f}, highest_mod_sequence={listing.highest_mod_sequence}"
    )


def check_order(listings: list[FlagListing], server_listings: list[FlagListing]) -> Iterator[Finding]:
    """Compares each of `server_listings`, which ascend by their start, with the `listings` that ended before it."""
    pending_listings = sorted(listings, key=lambda listing: listing.end, reverse=True)
    max_value = 0
    values_by_uid: dict[int, int] = defaultdict(int)
    flags_by_version: dict[tuple[int, int], str] = {}
    for listing in server_listings:
        while pending_listings and pending_listings[-1].end < listing.start:
            earlier = pending_listings.pop()
            max_value = max(max_value, earlier.highest_mod_sequence)
            for uid, _, value in earlier.messages:
                values_by_uid[uid] = max(values_by_uid[uid], value)
                max_value = max(max_value, value)
        if listing.highest_mod_sequence < max_value:
            yield "lower_mod_sequence", f"{describe_listing(listing)}: follows {max_value}"
        for uid, flags, value in listing.messages:
            if value < values_by_uid[uid]:
                yield "lower_mod_sequence", f"{describe_listing(listing)}: uid={uid} had {values_by_uid[uid]}"
            if flags_by_version.setdefault((uid, value), flags) != flags:
                yield "reused_mod_sequence", f"{describe_listing(listing)}: uid={uid} mod_sequence={value}"


def check_cache(cache: FlagListing, later: FlagListing, expunge_times: dict[int, float]) -> Iterator[Finding]:
    """`cache` must have each change up to its HIGHESTMODSEQ, and each expunge that was known before its start."""
    cached_flags = {uid: flags for uid, flags, _ in cache.messages}
    for uid, flags, value in later.messages:
        if cached_flags.pop(uid, None) != flags and value <= cache.highest_mod_sequence:
            yield "wrong_cache", f"{describe_listing(cache)}: lacks uid={uid} flags=({flags}) mod_sequence={value}"
    for uid in cached_flags:
        if expunge_times.get(uid, math.inf) < cache.start:
            yield "wrong_cache", f"{describe_listing(cache)}: has the expunged uid={uid}"


def check_folder(listings: list[FlagListing]) -> Iterator[Finding]:
    server_listings = sorted((each for each in listings if not each.is_cache), key=lambda listing: listing.start)
    yield from check_order(listings, server_listings)
    visible_times: dict[int, float] = {}
    for listing in listings:
        keep_earliest(visible_times, [uid for uid, _, _ in listing.messages], listing.end)
    # A replay can undo an expunge, so only the first absence after a UID's last listing counts.
    last_indexes = {uid: index for index, each in enumerate(server_listings) for uid, _, _ in each.messages}
    start_times = [listing.start for listing in server_listings]
    expunge_times: dict[int, float] = {}
    for uid, visible_time in visible_times.items():
        index = max(last_indexes.get(uid, -1) + 1, bisect.bisect(start_times, visible_time))
        if index < len(server_listings):
            expunge_times[uid] = server_listings[index].end
    for listing in listings:
        if (index := bisect.bisect(start_times, listing.end)) < len(server_listings):
            yield from check_cache(listing, server_listings[index], expunge_times)


def check_mod_sequences(listings: list[FlagListing]) -> Iterator[Finding]:
    listings_by_folder: dict[tuple[str, str, int], list[FlagListing]] = defaultdict(list)
    for listing in listings:
        listings_by_folder[listing.mailbox, listing.folder, listing.uid_validity].append(listing)
    for folder_listings in listings_by_folder.values():
        yield from check_folder(folder_listings)
