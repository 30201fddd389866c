"""Dials while name servers fail."""

import socket
import ssl
import threading
import unittest
from select import select
from typing import Any
from unittest import mock

from harrowgate import names
from harrowgate.connection import Connection


class NamesTest(unittest.TestCase):
    def setUp(self) -> None:
        self.edge = socket.create_server(("127.0.0.1", 0))
        self.addCleanup(self.edge.close)
        self.edge.settimeout(60)
        self.asked = 0
        self.answer = self.truthfully
        patch = mock.patch.object(socket, "getaddrinfo", self.resolve)
        patch.start()
        self.addCleanup(patch.stop)

    def resolve(self, *_: object, **__: object) -> list[Any]:
        self.asked += 1
        return self.answer()

    def truthfully(self) -> list[Any]:
        return [(socket.AF_INET, socket.SOCK_STREAM, 0, "", self.edge.getsockname())]

    def dial(self) -> None:
        """Return once a connection by this test's own name has reached the edge."""
        connection = Connection((self.id(), 7500), ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT))
        if connection.looking_up:
            self.assertTrue(select([connection.socket], [], [], 60)[0])
            connection.advance()
        with connection.socket:
            self.edge.accept()[0].close()

    def test_the_last_address_serves_while_the_name_server_fails(self) -> None:
        self.dial()
        self.answer = mock.Mock(side_effect=socket.gaierror)
        with mock.patch.object(names, "REST_SECONDS", 0):
            self.dial()

    def test_the_last_address_serves_while_the_name_server_is_silent(self) -> None:
        self.dial()
        over = threading.Event()
        self.addCleanup(over.set)
        self.answer = mock.Mock(side_effect=lambda: [] if over.wait() else None)
        with mock.patch.object(names, "REST_SECONDS", 0):
            self.dial()
            self.dial()
        self.assertLessEqual(self.asked, 2)

    def test_a_new_address_is_taken_up(self) -> None:
        self.dial()
        self.edge = socket.create_server(("127.0.0.1", 0))
        self.addCleanup(self.edge.close)
        self.edge.settimeout(60)
        with mock.patch.object(names, "REST_SECONDS", 0), mock.patch.object(names, "_GRACE_SECONDS", 60):
            self.dial()

    def test_dials_share_a_look_up(self) -> None:
        with mock.patch.object(names, "REST_SECONDS", 600):
            for _ in range(5):
                self.dial()
        self.assertEqual(self.asked, 1)
