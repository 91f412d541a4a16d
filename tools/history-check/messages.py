"""Creates test messages and identifies them in FETCH responses."""

import base64
import hashlib
import re
from random import Random

TOPICS = [f"topic{letter}word" for letter in "abcdefgh"]
WORDS = "the meeting patch wrote thanks about kernel release think should review list build server code which".split()
GTUBE = "XJS*C4JDBQADN1.NSBN3*2IDNEN*GTUBE-STANDARD-ANTI-UBE-TEST-EMAIL*C.34X"
LINES = [" ".join(Random(seed).choices(WORDS, k=10)) for seed in range(1000)] + [".", "..", ".leading dot", ""]
SPAM_PROBABILITY = 0.1
# The server may prepend header lines and nothing else.
STORED_PREFIX = re.compile(rb"(?:[!-9;-~]+:[^\r\n]*\r\n(?:[ \t][^\r\n]*\r\n)*)*?(X-Check-Key: (\S+)\r\n)")
SUBJECT_TOPIC = re.compile(rb"Subject: Re: release notes on (\w+)")
FETCHED_SIZE = re.compile(r"RFC822\.SIZE (\d+)")


def compute_digest(message: bytes) -> str:
    return hashlib.sha256(message).hexdigest()[:16]


def create_message(key: str, topic: str, attachment_bytes: int, random: Random) -> bytes:
    """All messages have the same Message-ID, which the server must not use for deduplication."""
    lines = [
        f"X-Check-Key: {key}",
        "From: Sender <sender@example.test>",
        "To: list@example.test",
        f"Subject: Re: release notes on {topic}",
        "Date: Mon, 4 Jan 2027 10:00:00 +0000",
        "Message-ID: <constant@example.test>",
        f"In-Reply-To: <{key}@example.test>",
        "MIME-Version: 1.0",
        'Content-Type: multipart/mixed; boundary="part"',
        "",
        "--part",
        "",
        f"{topic} follows",
        GTUBE if random.random() < SPAM_PROBABILITY else "",
        *random.choices(LINES, k=random.randint(2, 100)),
    ]
    attachment = b""
    if attachment_bytes:
        lines += ["--part", "Content-Type: application/octet-stream", "Content-Transfer-Encoding: base64", ""]
        attachment = base64.encodebytes(random.randbytes(attachment_bytes)).replace(b"\n", b"\r\n")
    return "\r\n".join(lines).encode() + b"\r\n" + attachment + b"--part--\r\n"


def create_search_keys(topic: str) -> list[str]:
    """Returns equivalent keys: a word, a prefix, a phrase and a header substring."""
    return [f"BODY {topic}", f"TEXT {topic[:-3]}", f'BODY "{topic} follows"', f"SUBJECT {topic[2:]}"]


def format_envelope(key: str, topic: str) -> str:
    sender = '(("Sender" NIL "sender" "example.test"))'
    return (
        f'ENVELOPE ("Mon, 4 Jan 2027 10:00:00 +0000" "Re: release notes on {topic}" {sender} {sender} {sender} '
        f'((NIL NIL "list" "example.test")) NIL NIL "<{key}@example.test>" "<constant@example.test>")'
    )


def identify_message(response: str, stored_message: bytes) -> tuple[str, str]:
    """Returns the key and the digest without the prepended header lines. The key is empty if none is found.

    `response` replaces the digest if its ENVELOPE or RFC822.SIZE does not match `stored_message`.
    """
    match = STORED_PREFIX.match(stored_message)
    if match is None:
        return "", repr(stored_message[:100])
    key, message = match[2].decode(), stored_message[match.start(1) :]
    topic = subject[1].decode() if (subject := SUBJECT_TOPIC.search(message)) else ""
    if format_envelope(key, topic) not in response or FETCHED_SIZE.findall(response) != [str(len(stored_message))]:
        return key, response
    return key, compute_digest(message)
