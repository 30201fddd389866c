"""A client comes back by itself, and says truthfully why it waits."""

import contextlib
import signal
import socket
import ssl
import subprocess
import threading
import time
import unittest
from concurrent.futures import ThreadPoolExecutor
from typing import Any
from unittest import mock

import harrowgate
from harrowgate.connection import parse_address

from .cluster import Cluster, wait_until
from .link import Link


class ReturnTest(unittest.TestCase):
    cluster: Cluster

    @classmethod
    def setUpClass(cls) -> None:
        cls.cluster = cls.enterClassContext(Cluster())

    def gateway(self, name: str, *flags: str) -> str:
        return str(self.cluster.credential(name, "--topics", name, *flags))

    def test_a_listener_leaves_a_frozen_edge_for_a_command(self) -> None:
        credential = self.gateway("frozen", "--follow", "frozen")
        with (
            Link(self.cluster.edges[0]) as a,
            Link(self.cluster.edges[1]) as b,
            harrowgate.Consumer([a.address, b.address], credential, "frozen") as listener,
            harrowgate.Client(self.cluster.edges, credential) as operator,
        ):
            while not listener.next().caught_up:
                pass
            (a if a.connections else b).lose_answers = True
            operator.publish("frozen", b"open")
            sent = time.monotonic()
            self.assertEqual([r.payload for r in listener.next(timeout=60).records], [b"open"])
            self.assertLess(time.monotonic() - sent, 20)

    def test_a_listener_leaves_two_frozen_edges_for_a_command(self) -> None:
        credential = self.gateway("twice", "--follow", "twice")
        with (
            Link(self.cluster.edges[0]) as a,
            Link(self.cluster.edges[1]) as b,
            Link(self.cluster.edges[0]) as c,
            harrowgate.Consumer([a.address, b.address, c.address], credential, "twice") as listener,
            harrowgate.Client(self.cluster.edges, credential) as operator,
        ):
            while not listener.next().caught_up:
                pass
            for link in sorted([a, b, c], key=lambda link: not link.connections)[:2]:
                link.lose_answers = True
            operator.publish("twice", b"open")
            sent = time.monotonic()
            self.assertEqual([r.payload for r in listener.next(timeout=60).records], [b"open"])
            self.assertLess(time.monotonic() - sent, 7)  # The lookout begins after 2 s.

    def test_a_listener_that_dials_passes_two_frozen_edges(self) -> None:
        credential = self.gateway("dials", "--follow", "dials")
        with socket.create_server(("127.0.0.1", 0)) as a, socket.create_server(("127.0.0.1", 0)) as b:
            edges = [*(f"127.0.0.1:{frozen.getsockname()[1]}" for frozen in (a, b)), self.cluster.edges[0]]
            with (
                mock.patch("random.sample", lambda given, _: list(given)),
                harrowgate.Consumer(edges, credential, "dials") as listener,
            ):
                listener.next(timeout=9)  # A dial is given up only after 10 s.
            for frozen in (a, b):
                frozen.settimeout(5)
                with frozen.accept()[0] as dial:
                    dial.settimeout(5)
                    self.assertTrue(dial.recv(65_536), "the frozen edge was not dialled first")

    def test_a_portal_that_answers_tls_fails_no_write(self) -> None:
        key = self.cluster.folder / "portal.key"
        request = "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=edge.harrowgate -days 1"
        subprocess.run([*request.split(), "-keyout", key, "-out", key], check=True, capture_output=True)
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.load_cert_chain(key)
        with socket.create_server(("127.0.0.1", 0)) as portal, Link(self.cluster.edges[0]) as link:

            def serve() -> None:
                with contextlib.suppress(OSError):
                    while True:
                        with portal.accept()[0] as visitor, contextlib.suppress(OSError):
                            context.wrap_socket(visitor, server_side=True).close()

            threading.Thread(target=serve, daemon=True).start()
            link.edge = portal.getsockname()
            with harrowgate.Client([link.address], self.gateway("portal")) as client:
                pending = client.submit("portal", b"kept")
                time.sleep(8)  # Twice as long as edges of another cluster are borne.
                link.edge = parse_address(self.cluster.edges[0])
                self.assertIsNotNone(pending.result().commit)

    def test_a_name_whose_first_address_is_silent(self) -> None:
        with socket.create_server(("127.0.0.1", 0)) as silent:
            places = [silent.getsockname(), parse_address(self.cluster.edges[0])]
            answer: list[Any] = [(socket.AF_INET, socket.SOCK_STREAM, 0, "", place) for place in places]
            credentials = [self.gateway(f"name-{i}") for i in range(8)]

            def publish(i: int) -> None:
                with harrowgate.Client([f"edges-{i}.test:7500"], credentials[i]) as client:
                    client.publish(f"name-{i}", b"", timeout=9)

            with (
                mock.patch("socket.getaddrinfo", lambda *_, **__: list(answer)),
                ThreadPoolExecutor(8) as pool,
            ):
                list(pool.map(publish, range(8)))

    def test_packets_fit_every_path(self) -> None:
        with socket.create_server(("127.0.0.1", 0)) as edge:
            client = harrowgate.Client([f"127.0.0.1:{edge.getsockname()[1]}"], self.gateway("narrow"))
            client.submit("narrow", b"")
            with edge.accept()[0] as accepted, self.assertRaises(harrowgate.WriteError):
                self.assertLessEqual(accepted.getsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG), 1280 - 60)
                client.close(timeout=0)

    def test_a_second_process_is_told_that_its_credential_is_in_use(self) -> None:
        credential, edges = self.gateway("shared"), self.cluster.edges[:1]
        with harrowgate.Client(edges, credential) as first, harrowgate.Client(edges, credential) as second:
            first.publish("shared", b"")
            waiting = second.submit("shared", b"")
            for _ in range(100):
                first.publish("shared", b"")
                time.sleep(0.02)
            with self.assertRaisesRegex(harrowgate.WriteError, "another client is using this credential"):
                waiting.result(timeout=0)

    def test_an_edge_greets_a_waiting_client_when_the_cluster_returns(self) -> None:
        with (
            Link(self.cluster.edges[0]) as link,
            harrowgate.Client([link.address], self.gateway("back")) as client,
        ):
            try:
                for replica in range(5):
                    self.cluster.signal("replicas", replica, signal.SIGSTOP)
                time.sleep(1.5)  # The edge then knows that it is alone.
                pending = client.submit("back", b"")
                wait_until(lambda: "hears from 0 of 5" in client._driver.obstacle())
            finally:
                for replica in range(5):
                    self.cluster.signal("replicas", replica, signal.SIGCONT)
            self.assertIsNotNone(pending.result().commit)
