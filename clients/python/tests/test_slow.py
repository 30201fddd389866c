"""Slow links, callers and name servers, and what changes while a program runs."""

import contextlib
import os
import re
import socket
import threading
import time
import unittest
from typing import Any
from unittest import mock

from harrowgate import Client, Consumer, DidNotRunError, WriteError
from harrowgate.connection import load_credential

from .cluster import Cluster, wait_until
from .link import Link


class SlowTest(unittest.TestCase):
    cluster: Cluster

    @classmethod
    def setUpClass(cls) -> None:
        cls.cluster = cls.enterClassContext(Cluster("--replicas", "3", "--edges", "1"))
        cls.cluster.credential("reader", role="consumer")
        with Client(cls.cluster.edges, cls.cluster.credential("control")) as client:
            client.publish("large", bytes(30_000))

    def read_slowly(self, timeout: float, rate: int) -> None:
        pem = self.cluster.folder / "reader.pem"
        with Link(self.cluster.edges[0]) as link, Consumer([link.address], pem, "large") as consumer:
            link.answer_bytes_a_second = rate
            sizes: list[int] = []
            until = time.monotonic() + 30
            while not sizes and time.monotonic() < until:
                with contextlib.suppress(TimeoutError):
                    sizes += [len(record.payload) for record in consumer.next(timeout).records]
            self.assertEqual(sizes, [30_000])

    def test_a_dial_and_a_fetch_outlast_short_calls(self) -> None:
        self.read_slowly(timeout=0.04, rate=30_000)

    def test_bytes_of_a_tls_record_are_no_silence(self) -> None:
        self.read_slowly(timeout=30, rate=2400)

    def test_a_silent_name_server_holds_up_no_deadline(self) -> None:
        asked, answered = threading.Event(), threading.Event()
        self.addCleanup(answered.set)

        def look_up(*_: object, **__: object) -> list[Any]:
            asked.set()
            answered.wait()
            raise socket.gaierror

        client = Client(["edge.example:7500"], self.cluster.credential("named"))
        with mock.patch.object(socket, "getaddrinfo", look_up):
            pending = client.submit("t", b"", deadline=1)
            self.assertTrue(asked.wait(60))
            wait_until(pending.done)
            self.assertRaises(DidNotRunError, pending.result)
            client.close(0)

    def test_a_slow_look_up_is_not_part_of_a_dial(self) -> None:
        host, port = self.cluster.edges[0].rsplit(":", 1)
        places = socket.getaddrinfo(host, port, type=socket.SOCK_STREAM)
        events: list[str] = []

        def look_up(*_: object, **__: object) -> list[Any]:
            events.append("asked")
            time.sleep(3)
            events.append("answered")
            return places

        with (
            mock.patch.object(socket, "getaddrinfo", look_up),
            mock.patch("harrowgate.readlink.PATIENCE", 1),
            Consumer(["edge.example:7500"], self.cluster.folder / "reader.pem", "large") as consumer,
        ):
            consumer.next(60)
        self.assertEqual(events[:2], ["asked", "answered"])

    def test_a_certificate_that_ends_meanwhile_fails_the_writes(self) -> None:
        self.cluster.kill_signer()  # Otherwise the client would renew it.
        with Client(self.cluster.edges, self.cluster.credential("brief", "--lifetime", "8s")) as client:

            def refused() -> bool:
                pending = client.submit("t", b"")
                wait_until(pending.done)
                try:
                    pending.result()
                except WriteError as error:
                    return "EXPIRED" in str(error)
                return False

            self.assertFalse(refused())
            wait_until(refused)

    def test_the_label_in_a_hello_changes_with_the_day(self) -> None:
        context, labels = load_credential(self.cluster.folder / "reader.pem"), set()
        for now in (0, 1, 86_400):
            near, far = socket.socketpair()
            near.setblocking(False)
            with (
                far,
                mock.patch.object(time, "time", return_value=now),
                context.wrap_socket(near, server_hostname="edge", do_handshake_on_connect=False) as secure,
            ):
                self.assertRaises(OSError, secure.do_handshake)
                labels.update(re.findall(rb"harrowgate-device/\w{16}", far.recv(8192)))
        self.assertEqual(len(labels), 2)

    def test_a_child_that_waits_for_its_parents_session_names_the_fork(self) -> None:
        with Client(self.cluster.edges, self.cluster.credential("forking")) as client:
            client.publish("t", b"parent")
            if not (child := os.fork()):
                status = 1
                try:
                    client.publish("t", b"child", timeout=3)
                    status = 0
                except WriteError as error:
                    status = int("another client" in str(error) and "before a fork" not in str(error))
                finally:
                    os._exit(status)
            while not (ended := os.waitpid(child, os.WNOHANG))[0]:
                client.publish("t", b"parent")
        self.assertEqual(ended[1], 0)
