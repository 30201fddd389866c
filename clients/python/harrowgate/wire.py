"""The frames of docs/reference/protocol.md that a publisher sends and receives."""

import hashlib
import re
import struct
from collections.abc import Iterable, Iterator, Mapping, Sequence
from enum import IntEnum
from typing import NamedTuple

VERSION = 1
PROTOCOLS = ["harrowgate/6", "harrowgate/5", "harrowgate/3", "harrowgate/2"]
MAX_WINDOW = 16
MAX_TOPIC = 255
MAX_PAYLOAD = 262_144
MAX_HEADERS = 16_384
MAX_TAG = 2**64 - 1
MAX_FRAME_TO_EDGE = 266_240
MAX_FRAME_FROM_EDGE = 4_194_304
NO_NONCE = bytes(16)
HAS_HEADERS, HAS_EXPIRY = 1 << 28, 1 << 29  # Beside the payload length of a write or a record.

Headers = Mapping[str, bytes | str] | Iterable[tuple[str, bytes | str]]

_GREETING, _SUBMIT, _CLOSE, _ANSWER, _PING, _PONG, _ERROR = range(1, 8)
_DELIVERY, _WAIT, _REPLACED, _DROPPED = 25, 36, 38, 39
_COUNT = slice(34, 38)  # Of a Delivery's records.
_FIRST_COMMIT = slice(54, 62)  # In a Delivery, after its head and the first record's time and tag.
_PRESSURE, _NONCE, _KNOWN, _TAKEN, _YIELDED, _ENDED, _ROOMY, _LAST_TAG = 1, 2, 4, 8, 16, 32, 64, 128
_HEADER = struct.Struct("<IBB")
_CONTROL_BYTE = re.compile(rb"[\x00-\x1f\x7f]")


class ProtocolError(Exception):
    """An edge sent bytes that are not a frame of this version."""


class Result(IntEnum):
    OK = 1
    REGISTERED = 2
    CLOSED = 3
    APPLIED = 4
    REFUSED = 5
    REPLAYED = 6
    ALREADY_APPLIED = 7
    CONFLICT = 8
    STALE = 9
    GAP = 10
    SESSION_ENDED = 11
    RETRY_LATER = 12
    INVALID = 13


class Tenure(IntEnum):
    LEASE = 0
    YIELD = 1
    LEASE_OR_YIELD = 2


class Write(NamedTuple):
    checksum: int
    encoded: bytes
    has_headers: bool = False


class Registration(NamedTuple):
    nonce: bytes
    since: int
    window: int
    finished: bytes
    tenure: Tenure = Tenure.LEASE
    asks_tag: bool = False


class Greeting(NamedTuple):
    cluster: bytes
    commit: int
    lease: int
    format: int = 0  # 0 from an edge that chose none of PROTOCOLS.
    uptime: int = 0  # For how many milliseconds the edge has been running.


class Receipt(NamedTuple):
    session: int
    through: int
    refused: int
    digest: int


class Reply(NamedTuple):
    result: Result
    commit: int
    offset: int


class LastTag(NamedTuple):
    tag: int
    commit: int
    forgotten: bool


class Answer(NamedTuple):
    result: Result
    pressure: bool
    taken: bool
    session: int
    commit: int
    retry_after: int
    next: int
    nonce: bytes | None
    receipt: Receipt | None
    first: int
    replies: list[Reply]
    yielded: bool = False
    ended: bool = False
    stay: int = 0
    roomy: bool = False
    last_tag: LastTag | None = None
    voucher: int = 0  # For how many more seconds the cluster keeps the voucher of the nonce's writer.
    refused_for: int = 0  # For how many milliseconds it has refused every registration with this since.


class Pong(NamedTuple):
    token: int
    commit: int
    clock: int = 0  # The cluster's time in Unix milliseconds; 0 in format 1.
    expiry_clock: int = 0  # The time by which expiries are judged; 0 before format 5.


class Error(NamedTuple):
    code: int
    text: str


class Wait(NamedTuple):
    """The edge does not hear the cluster, and will greet as soon as it does."""

    reason: str


class Dropped(NamedTuple):
    """So many writes of one submit have not run, and no node keeps them."""

    nonce: bytes
    writes: int
    session: int = 0  # If the submit named one.
    first: int = 0
    full: bool = False  # The cause is a full disk.


class Delivery(NamedTuple):
    """As much of one as a lookout needs."""

    first: int  # The commit number of its first record, or 0.


Frame = Greeting | Answer | Pong | Error | Wait | Dropped | Delivery


def _encode_headers(headers: Headers) -> bytes:
    pairs = headers.items() if isinstance(headers, Mapping) else headers
    texts = [
        text
        for name, value in pairs
        for text in (name.encode(), value.encode() if isinstance(value, str) else bytes(memoryview(value)))
    ]
    if (size := sum(2 + len(text) for text in texts)) > MAX_HEADERS:
        raise ValueError(f"the headers have {size} bytes; the limit is {MAX_HEADERS}")
    return b"".join(struct.pack("<H", len(text)) + text for text in texts)


def decode_headers(encoded: bytes) -> tuple[tuple[str, bytes], ...]:
    texts, at = [], 0
    while at < len(encoded):
        start = at + 2
        at = start + int.from_bytes(encoded[at:start], "little")
        texts.append(encoded[start:at])
    if at > len(encoded) or len(texts) % 2:
        raise ProtocolError("a header that is cut short")
    return tuple(zip((name.decode(errors="replace") for name in texts[::2]), texts[1::2], strict=True))


def write(topic: str, payload: bytes, headers: Headers = ()) -> Write:
    """Encode one write. Raise ValueError if an edge would refuse it."""
    name = topic.encode()
    if not 1 <= len(name) <= MAX_TOPIC:
        raise ValueError(f"the topic has {len(name)} bytes; it must have 1 to {MAX_TOPIC}")
    if _CONTROL_BYTE.search(name):
        raise ValueError(f"the topic {topic!r} has a control character")
    content = bytes([len(name)]) + name + payload
    size = len(content) - 1 - len(name)  # len(payload) would count a buffer's items, not its bytes.
    if size > MAX_PAYLOAD:
        raise ValueError(f"the payload has {size} bytes; the limit is {MAX_PAYLOAD}")
    if encoded := _encode_headers(headers) if headers else b"":
        if size + len(encoded) > MAX_PAYLOAD:
            raise ValueError(
                f"the payload and headers have {size + len(encoded)} bytes; the limit is {MAX_PAYLOAD}"
            )
        content, size = struct.pack("<H", len(encoded)) + encoded + content, size | HAS_HEADERS
    checksum = int.from_bytes(hashlib.sha256(b"\0" + content if encoded else content).digest()[:8], "little")
    return Write(checksum, struct.pack("<QI", checksum, size) + content, bool(encoded))


def marked(plain: Write, tag: int, deadline: int, expiry: int = 0) -> Write:
    """Add a tag, a deadline and an expiry, where they are not 0, to what write returned."""
    if not tag and not deadline and not expiry:
        return plain
    (size,) = struct.unpack_from("<I", plain.encoded, 8)
    size |= bool(tag) << 30 | bool(deadline) << 31 | bool(expiry) * HAS_EXPIRY
    fields = b"".join(struct.pack("<Q", field) for field in (tag, deadline, expiry) if field)
    return plain._replace(encoded=struct.pack("<QI", plain.checksum, size) + fields + plain.encoded[12:])


def submit(to: int | Registration, first: int, writes: Sequence[Write]) -> Iterator[bytes]:
    """Encode writes numbered from first, for a session or a registration, in as few frames as fit."""
    if isinstance(to, int):
        head = struct.pack("<Q", to)
    else:
        window = to.window + 32 * to.asks_tag + 64 * to.tenure
        head = struct.pack("<Q16sQB16s", 0, to.nonce, to.since, window, to.finished)
    room = MAX_FRAME_TO_EDGE - _HEADER.size - len(head) - struct.calcsize("<QB")

    def frame(start: int, batch: list[bytes]) -> bytes:
        return _frame(_SUBMIT, b"".join([head, struct.pack("<QB", start, len(batch)), *batch]))

    batch: list[bytes] = []
    size = 0
    for _, encoded, _ in writes:
        if size + len(encoded) > room:
            yield frame(first, batch)
            first, batch, size = first + len(batch), [], 0
        batch.append(encoded)
        size += len(encoded)
    yield frame(first if batch else 0, batch)


def close(session: int, *, quiet: bool, last: bool = False) -> bytes:
    """Make a close. The client's last one gives up its voucher."""
    return _frame(_CLOSE, struct.pack("<QB", session, quiet + 2 * last))


def ping(token: int) -> bytes:
    return _frame(_PING, struct.pack("<Q", token))


def replaced(statement: bytes) -> bytes:
    return _frame(_REPLACED, statement)


def _frame(kind: int, body: bytes) -> bytes:
    return _HEADER.pack(len(body) + 2, VERSION, kind) + body


def take_frame(buffer: bytearray) -> Frame | None:
    """Remove and decode the buffer's first frame, or return None if it is not whole yet."""
    if len(buffer) < _HEADER.size:
        return None
    length, version, kind = _HEADER.unpack_from(buffer)
    end = length + 4
    if version != VERSION:
        raise ProtocolError(f"protocol version {version}; this client speaks version {VERSION}")
    if not _HEADER.size <= end <= MAX_FRAME_FROM_EDGE:
        raise ProtocolError(f"a frame of {end} bytes")
    if len(buffer) < end:
        return None
    body = bytes(buffer[_HEADER.size : end])
    del buffer[:end]
    try:
        return _decode(kind, body)
    except (struct.error, ValueError, IndexError) as error:
        raise ProtocolError(f"a malformed frame of type {kind}: {error}") from error


def _decode(kind: int, body: bytes) -> Frame:
    if kind == _ANSWER:
        return _answer(body)
    if kind == _GREETING:
        return Greeting(*struct.unpack({28: "<16sQI", 29: "<16sQIB"}.get(len(body), "<16sQIBQ"), body))
    if kind == _PONG:
        return Pong(*struct.unpack(f"<{min(max(len(body) // 8, 2), 4)}Q", body))
    if kind == _ERROR:
        return Error(body[0], body[1:].decode(errors="replace"))
    if kind == _WAIT:
        return Wait(body.decode(errors="replace"))
    if kind == _DROPPED:
        return Dropped(*struct.unpack("<16sBQQ?" if body[17:] else "<16sB", body))
    if kind == _DELIVERY:
        return Delivery(int.from_bytes(body[_FIRST_COMMIT], "little") if any(body[_COUNT]) else 0)
    raise ProtocolError(f"a frame of unknown type {kind}")


def _answer(body: bytes) -> Answer:
    result, flags, session, commit, retry_after, expected = struct.unpack_from("<BBQQIQ", body)
    at, nonce, receipt, stay, last_tag = 30, None, None, 0, None
    if flags & _NONCE:
        nonce, at = body[at : at + 16], at + 16
    if flags & _KNOWN:
        receipt, at = Receipt(*struct.unpack_from("<QQHQ", body, at)), at + 26
    if flags & _YIELDED:
        (stay,), at = struct.unpack_from("<I", body, at), at + 4
    if flags & _LAST_TAG:
        last_tag, at = LastTag(*struct.unpack_from("<QQ?", body, at)), at + 17
    first, count = struct.unpack_from("<QB", body, at)
    end = at + 9 + count * struct.calcsize("<BQQ")
    replies = [Reply(Result(r), c, o) for r, c, o in struct.iter_unpack("<BQQ", body[at + 9 : end])]
    if len(replies) != count:
        raise ValueError(f"{len(replies)} replies where the count is {count}")
    pressure, taken = bool(flags & _PRESSURE), bool(flags & _TAKEN)
    return Answer(
        Result(result),
        pressure,
        taken,
        session,
        commit,
        retry_after,
        expected,
        nonce,
        receipt,
        first,
        replies,
        bool(flags & _YIELDED),
        bool(flags & _ENDED),
        stay,
        bool(flags & _ROOMY),
        last_tag,
        *_answer_tail(body[end:]),
    )


def _answer_tail(tail: bytes) -> tuple[int, int]:
    """Return voucher and refused_for. The first byte has a bit for each part that follows."""
    parts = tail[0] if tail else 0
    layout = "".join(code for bit, code in enumerate("IIQQ") if parts >> bit & 1)
    values = iter(struct.unpack("<" + layout, tail[1:]))
    return next(values) if parts & 1 else 0, next(values) if parts & 2 else 0
