import contextlib
import random
import unittest
from functools import reduce
from typing import Any

from harrowgate import Ack, MayHaveRunError, RefusedError, receipts, wire

from .vectors import VECTORS


def frames(*types: str) -> list[Any]:
    found = [vector for vector in VECTORS["frames"] if vector["type"] in types]
    assert {vector["type"] for vector in found} == set(types)
    return found


def write(fields: Any) -> wire.Write:
    extras = fields.get("extras", {"expiry": 0, "headers": ""})
    headers = wire.decode_headers(bytes.fromhex(extras["headers"]))
    plain = wire.write(bytes.fromhex(fields["topic"]).decode(), bytes.fromhex(fields["payload"]), headers)
    return wire.marked(plain, 0, 0, extras["expiry"])


def receipt(fields: Any) -> wire.Receipt:
    return wire.Receipt(**fields | {"digest": int(fields["digest"], 16)})


def encode(kind: str, f: Any) -> bytes:
    if kind == "ping":
        return wire.ping(f["token"])
    if kind == "close":
        return wire.close(f["session"], quiet=f["quiet"])
    to = f["session"] or wire.Registration(
        bytes.fromhex(f["nonce"]), f["since"], f["window"], bytes.fromhex(f["finished"]), f.get("tenure", 0)
    )
    return b"".join(wire.submit(to, f["first"], [write(w) for w in f["writes"]]))


def expected(kind: str, f: Any) -> wire.Frame:
    if kind == "greeting":
        return wire.Greeting(bytes.fromhex(f["cluster"]), f["commit"], f["lease"], f.get("format", 0))
    if kind == "pong":
        return wire.Pong(**f)
    if kind == "error":
        return wire.Error(f["code"], bytes.fromhex(f["text"]).decode())
    fields = f | {
        "nonce": bytes.fromhex(f["nonce"]) if int(f["nonce"], 16) else None,
        "receipt": receipt(f["receipt"]) if f["known"] else None,
        "replies": [wire.Reply(**reply) for reply in f["replies"]],
    }
    del fields["known"]
    return wire.Answer(**fields)


FROM_EDGE = frames("greeting", "answer", "pong", "error")


class VectorsTest(unittest.TestCase):
    def test_checksums(self) -> None:
        for vector in VECTORS["checksums"]:
            self.assertEqual(write(vector).checksum, int(vector["checksum"], 16))

    def test_digests(self) -> None:
        for vector in VECTORS["digests"]:
            digest = reduce(receipts.extend, (int(c, 16) for c in vector["checksums"]), 0)
            self.assertEqual(digest, int(vector["digest"], 16))

    def test_frames_to_an_edge(self) -> None:
        for vector in frames("submit", "close", "ping"):
            with self.subTest(vector["name"]):
                self.assertEqual(encode(vector["type"], vector["fields"]).hex(), vector["bytes"])

    def test_frames_from_an_edge_byte_by_byte(self) -> None:
        for vector in FROM_EDGE:
            with self.subTest(vector["name"]):
                buffer = bytearray()
                for byte in bytes.fromhex(vector["bytes"]):
                    self.assertIsNone(wire.take_frame(buffer))
                    buffer.append(byte)
                self.assertEqual(wire.take_frame(buffer), expected(vector["type"], vector["fields"]))
                self.assertEqual(buffer, b"")

    def test_receipts(self) -> None:
        names = {Ack: "ran", RefusedError: "refused", MayHaveRunError: "unknown", type(None): "send_again"}
        for vector in VECTORS["receipts"]:
            with self.subTest(vector["name"]):
                outcomes = receipts.settle(
                    vector["receipt"] and receipt(vector["receipt"]),
                    vector["done"],
                    int(vector["digest"], 16),
                    [(int(checksum, 16), None) for checksum in vector["in_flight"]],
                )
                self.assertEqual([names[type(o)] for o in outcomes], vector["outcomes"])

    def test_damaged_frames_raise_only_protocol_errors(self) -> None:
        rng = random.Random(1)
        survived = 0
        for vector in FROM_EDGE * 1000:
            buffer = bytearray.fromhex(vector["bytes"])
            buffer[rng.randrange(len(buffer))] = rng.randrange(256)
            with contextlib.suppress(wire.ProtocolError):
                wire.take_frame(buffer)
                survived += 1
        self.assertLess(survived, 1000 * len(FROM_EDGE))
