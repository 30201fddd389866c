"""The client against real processes. Every outcome is checked against what `consume` prints."""

import random
import signal
import time
import unittest
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor

from harrowgate import Ack, Client, DidNotRunError, MayHaveRunError, Pending, RefusedError, WriteError, wire
from harrowgate.connection import EdgeError, load_credential, parse_address
from harrowgate.outcomes import LateError

from .cluster import Cluster, dial, wait_until
from .link import Link
from .vectors import VECTORS

CONSUMER_FRAMES = (8, 10)


def numbered(count: int) -> list[bytes]:
    return [b"%d" % i for i in range(count)]


class ClusterCase(unittest.TestCase):
    cluster: Cluster

    def start(self, *flags: str) -> None:
        self.cluster = self.enterContext(Cluster(*flags))

    def assert_stored(self, topic: str, payloads: Sequence[bytes], pending: Sequence[Pending]) -> set[int]:
        """Check that each write is a record once, in order, where its Ack says. Return their sessions."""
        acks = [p.result() for p in pending]
        records = self.cluster.records(topic)
        self.assertTrue(
            [r.payload for r in records] == payloads, f"{len(records)} of {len(payloads)} records"
        )
        self.assertTrue([Ack(r.commit, r.offset) for r in records] == acks, "acks differ from the records")
        return {r.session for r in records}


class FaultTest(ClusterCase):
    def test_the_primary_dies(self) -> None:
        self.start()
        primary = self.cluster.primary()["index"]
        payloads, pending = numbered(3000), []
        with Client(self.cluster.edges, self.cluster.credential("gw")) as client:
            for i, payload in enumerate(payloads):
                pending.append(client.submit("t", payload))
                if i == 1000:
                    self.assertTrue(pending[0].done() and not pending[-1].done())
                    self.cluster.signal("replicas", primary, signal.SIGKILL)
        self.assertNotEqual(self.cluster.primary()["index"], primary)
        self.assertEqual(len(self.assert_stored("t", payloads, pending)), 1)

    def test_the_primary_dies_during_an_outage(self) -> None:
        # A plain failover is over before the client's first repeat, so this one lacks a majority at first.
        self.start()
        primary = self.cluster.primary()["index"]
        paused = [(primary + 1) % 5, (primary + 2) % 5]
        payloads = numbered(200)
        with Client(self.cluster.edges, self.cluster.credential("gw")) as client:
            pending = [client.submit("t", payload) for payload in payloads[:100]]
            pending[-1].result()
            try:
                for index in paused:
                    self.cluster.signal("replicas", index, signal.SIGSTOP)
                self.cluster.signal("replicas", primary, signal.SIGKILL)
                pending += [client.submit("t", payload) for payload in payloads[100:]]
                time.sleep(2)  # A wait for its result could withdraw it, if the edge has dropped it.
                self.assertFalse(pending[100].done())
            finally:
                for index in paused:
                    self.cluster.signal("replicas", index, signal.SIGCONT)
        self.assertEqual(len(self.assert_stored("t", payloads, pending)), 1)

    def test_an_edge_falls_silent(self) -> None:
        self.start()
        links = [self.enterContext(Link(edge)) for edge in self.cluster.edges]
        payloads = numbered(100)
        with Client([link.address for link in links], self.cluster.credential("gw")) as client:
            pending = [client.submit("t", payloads[0])]
            pending[0].result()
            next(link for link in links if link.connections).lose_answers = True
            pending += [client.submit("t", payload) for payload in payloads[1:]]
        self.assertTrue(all(link.connections for link in links))
        self.assertEqual(len(self.assert_stored("t", payloads, pending)), 1)

    def test_more_clients_than_slots(self) -> None:
        # No lease runs out, so a slot is free only if a client gives it up.
        self.start("--sessions", "2", "--lease", "1h")
        payloads = numbered(300)
        clients = {
            f"gw{i}/": self.enterContext(Client(self.cluster.edges, self.cluster.credential(f"gw{i}")))
            for i in range(12)
        }

        def submit_all(topic: str) -> list[Pending]:
            return [clients[topic].submit(topic, payload) for payload in payloads]

        with ThreadPoolExecutor(len(clients)) as pool:
            pending = list(pool.map(submit_all, clients))
        for topic, writes in zip(clients, pending, strict=True):
            self.assertGreater(len(self.assert_stored(topic, payloads, writes)), 1, "it never took turns")
        self.assertEqual(self.cluster.primary()["counters"]["evictions"], 0)

    def end_session_with_writes_in_flight(self) -> tuple[Client, list[Pending]]:
        """After one answered write, lose the answers to three, one of them refused, and lose a fourth."""
        link = self.enterContext(Link(self.cluster.edges[0]))
        client = self.enterContext(Client([link.address], self.cluster.credential("gw", "--topics", "t")))
        client.publish("t", b"answered")
        link.lose_answers = True
        pending = [client.submit("t", b"ran"), client.submit("x", b"refused"), client.submit("t", b"ran too")]
        wait_until(lambda: len(self.cluster.records("")) == 3)
        link.lose_requests = True
        pending.append(client.submit("t", b"lost"))
        with self.assertRaises(MayHaveRunError):
            pending[-1].result(timeout=0.5)
        self.cluster.run("session", "end", "gw")
        link.restore()
        return client, pending

    def test_a_receipt_settles_an_ended_session(self) -> None:
        self.start()
        _, (ran, refused, ran_too, lost) = self.end_session_with_writes_in_flight()
        self.assertRaises(RefusedError, refused.result)
        ack = lost.result()
        records = self.cluster.records("")
        self.assertEqual([r.payload for r in records], [b"answered", b"ran", b"ran too", b"lost"])
        self.assertEqual(
            [ran.result(), ran_too.result(), ack], [Ack(records[i].commit, i) for i in (1, 2, 3)]
        )
        self.assertNotEqual(records[3].session, records[2].session)

    def test_without_a_receipt_nothing_is_sent_again(self) -> None:
        self.start()
        self.cluster.run("limits", "--receipts", "0")
        client, pending = self.end_session_with_writes_in_flight()
        for write in pending:
            self.assertRaisesRegex(MayHaveRunError, "no receipt", write.result)
        client.publish("t", b"later")
        payloads = [r.payload for r in self.cluster.records("")]
        self.assertEqual(payloads, [b"answered", b"ran", b"ran too", b"later"])


class HealthyTest(ClusterCase):
    @classmethod
    def setUpClass(cls) -> None:
        cls.cluster = cls.enterClassContext(Cluster())

    def test_sizes_from_empty_to_the_limit(self) -> None:
        topic = "é" * 127 + "s"
        payloads = [random.randbytes(size) for size in [wire.MAX_PAYLOAD, 0, 1, 133_000, 3500] * 20]
        with Client(self.cluster.edges, self.cluster.credential("sizes")) as client:
            pending = [client.submit(topic, payload) for payload in payloads]
        self.assert_stored(topic, payloads, pending)

    def test_close_frees_the_slot_for_a_successor(self) -> None:
        credential, pending = self.cluster.credential("heir"), []
        for payload in numbered(3):
            with Client(self.cluster.edges, credential, window=1) as client:
                pending.append(client.submit("heir", payload))
            self.assertEqual(self.cluster.primary()["sessions"], 0)
        self.assertEqual(len(self.assert_stored("heir", numbered(3), pending)), 3)
        self.assertRaisesRegex(DidNotRunError, "closed", client.publish, "heir", b"")

    def test_bad_writes_do_not_run_and_do_not_stop_the_client(self) -> None:
        with Client(self.cluster.edges, self.cluster.credential("bad", "--topics", "bad/")) as client:
            for topic, size, cause in [
                ("", 0, "0 bytes"),
                ("bad/" + "x" * 252, 0, "256 bytes"),
                ("bad/\n", 0, "control character"),
                ("bad/\ud800", 0, "surrogates"),
                ("bad/", wire.MAX_PAYLOAD + 1, "262145 bytes"),
                ("other", 0, "no right"),
            ]:
                self.assertRaisesRegex(DidNotRunError, cause, client.publish, topic, bytes(size))
            self.assert_stored("bad/", [b"good"], [client.submit("bad/", b"good")])

    def test_close_reports_a_failure_that_nobody_asked_about(self) -> None:
        client = Client(self.cluster.edges, self.cluster.credential("hasty", "--topics", "hasty"))
        client.submit("other", b"")
        pending = [client.submit("hasty", b"1")]
        self.assertRaisesRegex(WriteError, "^1 failed .* did not run: .* no right", client.close)
        self.assert_stored("hasty", [b"1"], pending)

    def test_a_write_withdrawn_at_its_timeout_never_runs(self) -> None:
        link = self.enterContext(Link(self.cluster.edges[0]))
        link.lose_answers = True
        with Client([link.address], self.cluster.credential("late")) as client:
            self.assertRaisesRegex(DidNotRunError, "timed out", client.publish, "late", b"withdrawn", 0.3)
            link.restore()
            self.assert_stored("late", [b"kept"], [client.submit("late", b"kept")])

    def test_credentials_that_cannot_work_are_named(self) -> None:
        revoked = self.cluster.credential("revoked")
        self.cluster.run("credential", "revoke", "revoked")
        other = self.enterContext(Cluster("--replicas", "3", "--edges", "1")).credential("foreign")
        expired = self.cluster.credential("expired", "--lifetime", "1ms")
        for credential, cause in [(revoked, "revoked"), (other, "verify failed"), (expired, "certificate")]:
            with self.subTest(credential.stem), Client(self.cluster.edges, credential) as client:
                self.assertRaisesRegex(DidNotRunError, f"run: edge .*{cause}", client.publish, "never", b"")
        self.assertEqual(self.cluster.records("never"), [])

    def test_a_passing_certificate_error_is_outlasted(self) -> None:
        other = self.enterContext(Cluster("--replicas", "3", "--edges", "1"))
        link = self.enterContext(Link(other.edges[0]))
        with Client([link.address], self.cluster.credential("patient")) as client:
            self.assertRaisesRegex(DidNotRunError, "run: edge .*verify failed", client.publish, "never", b"")
            link.edge = parse_address(self.cluster.edges[0])
            pending = [client.submit("patient", b"1")]
            self.assert_stored("patient", [b"1"], pending)
        link = self.enterContext(Link(other.edges[0]))
        with Client([link.address], self.cluster.credential("unaware")) as client:
            pending = [client.submit("unaware", b"1")]
            wait_until(lambda: link.connections > 1)
            link.edge = parse_address(self.cluster.edges[0])
            self.assert_stored("unaware", [b"1"], pending)

    def test_a_write_that_takes_long_to_upload_is_sent_once(self) -> None:
        link = self.enterContext(Link(self.cluster.edges[0]))
        link.bytes_a_second, payload = 3000, random.randbytes(40_000)
        with Client([link.address], self.cluster.credential("slow")) as client:
            self.assert_stored("slow", [payload], [client.submit("slow", payload)])
        self.assertEqual(link.connections, 1)
        self.assertLess(link.uploaded, 45_000)

    def test_a_credential_saved_with_a_bom_and_crlf(self) -> None:
        path = self.cluster.credential("notepad")
        path.write_bytes(b"\xef\xbb\xbf" + path.read_bytes().replace(b"\n", b"\r\n"))
        with Client(self.cluster.edges, path) as client:
            self.assert_stored("notepad", [b"1"], [client.submit("notepad", b"1")])

    def test_an_edge_refuses_the_refused_vectors(self) -> None:
        gateway = load_credential(self.cluster.credential("writer"))
        consumer = load_credential(self.cluster.credential("reader", role="consumer"))
        for vector in VECTORS["refused"]:
            context = consumer if bytes.fromhex(vector["bytes"])[5] in CONSUMER_FRAMES else gateway
            connection = dial(parse_address(self.cluster.edges[0]), context)
            with self.subTest(vector["name"]), connection.socket:
                connection.socket.settimeout(10)
                connection.socket.sendall(bytes.fromhex(vector["bytes"]))
                with self.assertRaises(EdgeError) as caught:
                    next(connection.receive())
                self.assertEqual(caught.exception.code, vector["error"])


class DeadlineAndTagTest(ClusterCase):
    def test_a_write_does_not_run_after_its_deadline(self) -> None:
        self.start()
        primary = self.cluster.primary()["index"]
        backups = [(primary + i) % 5 for i in (1, 2, 3)]
        with Client(self.cluster.edges, self.cluster.credential("gw")) as client:
            client.publish("valves/7", b"in time", deadline=20)
            for index in backups:
                self.cluster.signal("replicas", index, signal.SIGSTOP)
            time.sleep(0.05)
            late = client.submit("valves/7", b"late", deadline=0.5)
            time.sleep(1.5)
            for index in backups:
                self.cluster.signal("replicas", index, signal.SIGCONT)
            self.assertRaises(LateError, late.result)
            self.assertRaises(DidNotRunError, client.submit, "valves/7", b"dated", deadline=time.time())
        self.assertEqual([r.payload for r in self.cluster.records("valves/7")], [b"in time"])

    def test_a_new_client_learns_the_last_tag(self) -> None:
        self.start()
        credential = self.cluster.credential("gw")
        with Client(self.cluster.edges, credential) as client:
            self.assertEqual(client.last_applied_tag(), 0)
            client.publish("t", b"batch", tag=4411)
            client.publish("t", b"no tag")
        with Client(self.cluster.edges, credential) as client:
            self.assertEqual(client.last_applied_tag(), 4411)
