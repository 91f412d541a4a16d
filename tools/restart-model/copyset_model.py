"""A bounded model of one copyset's message log: one stream, restarts, rollbacks, sealing and exclusions.

Usage: copyset_model.py [VARIANT...]. Prints the shortest violation of each variant, or its number of states.
Any member may be silent at any time, because no step has to run. One member at a time has lost data.
The stream's one record is on the pair (0, 1). Node 1 excludes node 0, and node 2 is the witness.
"""
import collections
import itertools
import sys
from collections.abc import Iterator
from typing import NamedTuple

NODES = (0, 1, 2)
MAX_RESTART_COUNT = 3
MAX_EXCLUSION_COUNT = 2
STARTED, READY, REPAIRED = range(3)
VARIANTS = ("trust-any-member", "unchecked-scan-incarnations", "seal-with-excluded", "append-with-excluded",
            "copy-from-excluded", "witness-without-fences", "witness-proves-records", "unvalidated-witness",
            "end-before-confirmation", "no-ticket", "named-incarnations", "full")


class Disk(NamedTuple):
    is_fenced: bool = False
    has_record: bool = False
    exclusion_id: int = 0  # On node 1 its own exclusion, and on node 2 the one that it witnesses.
    is_complete: bool = False


class Node(NamedTuple):
    disk: Disk = Disk()
    level: int = REPAIRED


class Scan(NamedTuple):
    node: int
    has_record: bool
    is_excluding: bool
    has_restarted: bool = False


class State(NamedTuple):
    nodes: tuple[Node, ...] = (Node(),) * 3
    lossy_node: int | None = None
    snapshot: tuple[int, Disk] | None = None
    restart_count: int = 0
    exclusion_count: int = 0
    is_referenced: bool = False  # The record was acknowledged or delivered.
    scan: Scan | None = None  # The first response to a sealer.
    is_closed: bool = False
    request: tuple[int, bool] | None = None  # An exclusion and its sender's fence, on their way to the witness.
    violation: str = ""


Steps = Iterator[tuple[str, State]]


def update_node(state: State, index: int, level: int | None = None, **changes: int) -> State:
    node = state.nodes[index]
    updated = Node(node.disk._replace(**changes), node.level if level is None else level)
    return state._replace(nodes=state.nodes[:index] + (updated,) + state.nodes[index + 1:])


def list_restarts(state: State, index: int) -> Steps:
    if state.snapshot is None:
        yield "snapshot", state._replace(snapshot=(index, state.nodes[index].disk))
    if state.restart_count == MAX_RESTART_COUNT:
        return
    started = update_node(state, index, STARTED)._replace(restart_count=state.restart_count + 1)
    if state.scan and state.scan.node == index:
        started = started._replace(scan=state.scan._replace(has_restarted=True))
    yield "restart", started
    if state.lossy_node in (None, index) or all(node.level == REPAIRED for node in state.nodes):
        yield "wipe", update_node(started, index, **Disk()._asdict())._replace(lossy_node=index)
        if state.snapshot and state.snapshot[0] == index:
            yield "roll back", update_node(started, index, **state.snapshot[1]._asdict())._replace(lossy_node=index)


def list_catch_ups(state: State, index: int, variant: str) -> Steps:
    disks = [node.disk for node in state.nodes]
    disk = disks[index]
    if index == 1 and variant != "no-ticket":
        state = state._replace(request=None)
    if index == 1 and disks[2].exclusion_id:
        is_complete = (disk.is_complete and disk.exclusion_id == disks[2].exclusion_id
                       ) or variant == "witness-proves-records"
        yield "catch up from 2", update_node(
            state, 1, REPAIRED if is_complete else READY, exclusion_id=disks[2].exclusion_id, is_complete=is_complete,
            is_fenced=disk.is_fenced or disks[2].is_fenced)
        return
    if index == 1 and variant == "trust-any-member":
        yield "catch up from 2", update_node(state, 1, REPAIRED, is_fenced=disk.is_fenced or disks[2].is_fenced)
    is_witness = index == 2 and (disk.exclusion_id == disks[1].exclusion_id or variant == "unvalidated-witness")
    yield "catch up from both", update_node(
        state, index, REPAIRED, exclusion_id=disk.exclusion_id if is_witness else 0, is_complete=False,
        is_fenced=any(each.is_fenced for each in disks),
        has_record=index < 2 and (disks[0].has_record or disks[1].has_record))


def scan_member(state: State, index: int, variant: str) -> State:
    disk = state.nodes[index].disk
    second = Scan(index, disk.has_record, index == 1 and disk.exclusion_id != 0)
    first, state = state.scan, update_node(state, index, is_fenced=True)
    if not first or first.node == index:
        return state._replace(scan=second)
    is_excluded = (first.is_excluding or second.is_excluding) and 0 in (first.node, index)
    if (is_excluded and variant != "seal-with-excluded") or (
            first.has_restarted and variant != "unchecked-scan-incarnations"):
        return state._replace(scan=second)
    is_missed = state.is_referenced and not (first.has_record or second.has_record)
    return state._replace(is_closed=True, scan=None, violation="closed without the record" if is_missed else "")


def list_exclusion_steps(state: State, variant: str) -> Steps:
    node = state.nodes[1]
    has_fence = node.disk.is_fenced and variant != "witness-without-fences"
    if node.level > STARTED and node.disk.exclusion_id:
        yield "1: send the exclusion", state._replace(request=(node.disk.exclusion_id, has_fence))
        ended = update_node(state, 1, exclusion_id=0, is_complete=False)
        if variant != "end-before-confirmation":
            ended = update_node(ended, 2, exclusion_id=0)
        yield "1: end the exclusion", ended if variant == "no-ticket" else ended._replace(request=None)
    elif node.level > STARTED and state.exclusion_count < MAX_EXCLUSION_COUNT:
        yield "1: exclude 0", update_node(
            state, 1, exclusion_id=state.exclusion_count + 1, is_complete=node.level == REPAIRED)._replace(
            exclusion_count=state.exclusion_count + 1)
    if state.request:
        yield "2: store the exclusion", update_node(
            state, 2, exclusion_id=state.request[0],
            is_fenced=state.nodes[2].disk.is_fenced or state.request[1])._replace(request=None)


def list_writes(state: State, variant: str) -> Steps:
    is_excluding = state.nodes[1].disk.exclusion_id != 0
    # A new stream that names the processes of its holders needs no catch-up.
    is_named = variant == "named-incarnations" and not state.is_closed and not state.scan
    takes_appends = [(node.level > STARTED or is_named) and not node.disk.is_fenced for node in state.nodes]
    for one, other in itertools.combinations(NODES, 2):
        if takes_appends[one] and takes_appends[other] and (
                other == 2 or not is_excluding or variant == "append-with-excluded"):
            if state.is_closed:
                yield f"append to {one} and {other}", state._replace(violation="acknowledged after the close")
            elif other == 1 and not (state.scan and state.scan.node < 2):
                stored = update_node(update_node(state, 0, has_record=True), 1, has_record=True)
                yield "append to 0 and 1", stored._replace(is_referenced=True)
    if takes_appends[0]:
        yield "append to 0 alone", update_node(state, 0, has_record=True)
    if state.nodes[0].disk.has_record and state.nodes[1].level > STARTED and (
            not is_excluding or variant == "copy-from-excluded"):
        yield "1: copy from 0", update_node(state, 1, has_record=True)
    if all(node.disk.has_record for node in state.nodes[:2]) and not state.scan and not state.is_closed:
        yield "a takeover finds two copies", state._replace(is_referenced=True)


def list_steps(state: State, variant: str) -> Steps:
    for index, node in enumerate(state.nodes):
        steps = list(list_restarts(state, index))
        if node.level < REPAIRED:
            steps += list_catch_ups(state, index, variant)
        elif not state.is_closed:
            steps.append(("fence and scan", scan_member(state, index, variant)))
        yield from ((f"{index}: {name}", successor) for name, successor in steps)
    yield from list_exclusion_steps(state, variant)
    yield from list_writes(state, variant)


def find_violation(state: State) -> str:
    lacks_record = any(node.level == REPAIRED and not node.disk.has_record for node in state.nodes[:2])
    return state.violation or ("a repaired member lacks the record" if state.is_referenced and lacks_record else "")


def check_variant(variant: str) -> str:
    parents: dict[State, tuple[str, State] | None] = {State(): None}
    queue = collections.deque(parents)
    while queue:
        state = queue.popleft()
        if violation := find_violation(state):
            names = []
            while parent := parents[state]:
                name, state = parent
                names.append(name)
            return f"{violation}: {'; '.join(reversed(names))}"
        for name, successor in list_steps(state, variant):
            if successor not in parents:
                parents[successor] = (name, state)
                queue.append(successor)
    return f"no violation in state_count={len(parents)}"


if __name__ == "__main__":
    for selected in sys.argv[1:] or VARIANTS:
        print(f"{selected}: {check_variant(selected)}", flush=True)
