"""Writes the sample Maildir that the single writers import. Every node needs it in its migration.directory."""

import argparse
import os
from pathlib import Path
from random import Random

from history import Message
from messages import TOPICS, create_message

SAMPLE_NAME = "history-check"
SAMPLE_UID_VALIDITIES = {"INBOX": 1_500_000_001, "Archive": 1_500_000_002}
FLAG_LETTERS = {"": "", "\\Seen": "S", "\\Deleted": "T", "$Label \\Answered \\Seen": "RSa"}
# INBOX exceeds the server's batch of 256 messages, and the UIDs have gaps.
SAMPLE_MESSAGES = [
    Message("INBOX" if index < 400 else "Archive", 3 * index + 2, 1_600_000_000 + index, flags)
    for index, flags in enumerate(Random(0).choices(list(FLAG_LETTERS), k=420))
]
SAMPLE_BODIES = {
    message.received_seconds: create_message(f"sample.{index}", TOPICS[index % len(TOPICS)], 0, Random(index))
    for index, message in enumerate(SAMPLE_MESSAGES)
}


def write_sample(root: Path) -> None:
    for folder, uid_validity in SAMPLE_UID_VALIDITIES.items():
        directory = root if folder == "INBOX" else root / f".{folder}"
        for name in "cur", "new", "tmp":
            (directory / name).mkdir(parents=True)
        messages = [message for message in SAMPLE_MESSAGES if message.folder == folder]
        uid_list = f"3 V{uid_validity} N{messages[-1].uid + 1}\n"
        for _, uid, received_seconds, flags in messages:
            path = directory / "cur" / f"{received_seconds}.sample:2,{FLAG_LETTERS[flags]}"
            path.write_bytes(SAMPLE_BODIES[received_seconds])
            os.utime(path, (received_seconds, received_seconds))
            uid_list += f"{uid} :{received_seconds}.sample\n"
        (directory / "dovecot-uidlist").write_text(uid_list)
        (directory / "dovecot-keywords").write_text("0 $Label\n")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("migration_directory", type=Path)
    write_sample(parser.parse_args().migration_directory / SAMPLE_NAME)
