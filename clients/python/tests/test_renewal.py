"""Certificates that renew themselves, on a real cluster."""

import base64
import contextlib
import json
import signal
import socket
import ssl
import subprocess
import sys
import time
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harrowgate import Client, Consumer
from harrowgate.connection import Connection, load_credential, parse_address
from harrowgate.dates import witnessed_date

from .cluster import Cluster, wait_until


class RenewalTest(unittest.TestCase):
    def setUp(self) -> None:
        self.cluster = self.enterContext(Cluster("--replicas", "3", "--edges", "1"))

    def on_old_authority(self) -> list[str]:
        state = json.loads(self.cluster.run("authority", "status", "--json"))
        return [credential["name"] for credential in state["old_credentials"]]

    def test_a_credential_that_is_mounted_as_one_file_is_renewed(self) -> None:
        if subprocess.run(["unshare", "-rm", "true"], check=False).returncode:
            self.skipTest("it needs the right to make a mount namespace")
        outside = self.cluster.credential("gw")
        inside, before = outside.with_name("inside.pem"), outside.read_bytes()
        inside.touch()
        self.cluster.run("authority", "rotate", "--within", "0s")
        program = (
            f"import harrowgate; harrowgate.Client({self.cluster.edges}, {str(inside)!r}).publish('b', b'')"
        )
        mounted = ["unshare", "-rm", "sh", "-ec", 'mount --bind "$1" "$2"; "$3" -c "$4"', "sh"]

        def has_renewed() -> bool:
            subprocess.run(
                [*mounted, outside, inside, sys.executable, program],
                cwd=Path(__file__).parents[1],
                check=True,
            )
            return not self.on_old_authority()

        wait_until(has_renewed)
        renewed = outside.read_bytes()
        Path(f"{outside}.renewal").write_bytes(renewed)
        outside.write_bytes(renewed[:512] + before[512:])  # As a power cut could leave it.
        self.enterContext(Client(self.cluster.edges, outside)).publish("b", b"")

    def test_clients_follow_a_rotation(self) -> None:
        cluster = self.cluster
        gateway, brief = cluster.credential("gw"), cluster.credential("brief")
        reader = cluster.credential("reader", role="consumer")
        gateway.chmod(0o640)
        before = gateway.read_text().split("PRIVATE KEY")[1]
        cluster.run("authority", "rotate", "--within", "0s")
        self.assertEqual(self.on_old_authority(), ["brief", "gw", "reader"])
        client = self.enterContext(Client(cluster.edges, gateway))
        consumer = self.enterContext(Consumer(cluster.edges, reader, prefix="a", keep_alive=0.1))
        program = f"import harrowgate; harrowgate.Client({cluster.edges}, {str(brief)!r}).publish('b', b'')"
        client.publish("a", b"before")

        def all_have_renewed() -> bool:
            consumer.next(60)
            subprocess.run([sys.executable, "-c", program], cwd=Path(__file__).parents[1], check=True)
            return not self.on_old_authority()

        wait_until(all_have_renewed)
        cluster.run("authority", "retire")
        cluster.restart(lambda: None)
        client.publish("a", b"after")
        with Client(cluster.edges, brief) as fresh:
            fresh.publish("a", b"fresh")
        self.assertEqual([r.payload for r in cluster.records("a")], [b"before", b"after", b"fresh"])
        self.assertNotIn(before, gateway.read_text())
        self.assertEqual(gateway.stat().st_mode & 0o777, 0o640)
        wait_until(lambda: gateway.read_text().count("BEGIN CERTIFICATE") == 2)  # It drops the old authority.

    def test_retire_does_not_wait_for_a_second_program_with_the_same_file(self) -> None:
        cluster, path = self.cluster, self.cluster.credential("gw")
        loaded = load_credential(path)
        cluster.run("authority", "rotate", "--within", "0s")
        program = f"import harrowgate; harrowgate.Client({cluster.edges}, {str(path)!r}).publish('b', b'')"

        def has_renewed() -> bool:
            subprocess.run([sys.executable, "-c", program], cwd=Path(__file__).parents[1], check=True)
            return not self.on_old_authority()

        wait_until(has_renewed)
        time.sleep(3)  # So that the next handshake cannot be one that the first program had under way.
        second = Connection(parse_address(cluster.edges[0]), loaded)
        wait_until(second.advance)
        second.socket.close()
        cluster.run("authority", "retire")

    def test_a_renewal_does_not_overwrite_a_newer_issue(self) -> None:
        path = self.cluster.credential("gw")
        renewer = load_credential(path).renewer
        self.cluster.run("authority", "rotate", "--within", "0s")
        newer = self.cluster.credential("gw").read_bytes()
        renewer.edges = [parse_address(self.cluster.edges[0])]
        self.assertRaisesRegex(ValueError, "another credential", renewer._renew)
        self.assertEqual(path.read_bytes(), newer)

    def test_a_revoked_edge_is_refused(self) -> None:
        cluster, older = self.cluster, self.cluster.credential("older")
        stolen = Path(json.loads(cluster.run("add-edge", "127.0.0.1", "--json"))["dir"], "node.pem")
        thief = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        thief.load_cert_chain(stolen)

        def meet_thief(credential: Path) -> None:
            near, far = socket.socketpair()
            with near, far, ThreadPoolExecutor() as pool:
                served = pool.submit(thief.wrap_socket, far, server_side=True)
                context = load_credential(credential)
                with context.wrap_socket(near, server_hostname="edge.harrowgate") as secure, served.result():
                    context.check_edge(secure)

        meet_thief(older)
        cluster.run("remove-edge", "1", "--stolen")
        self.assertRaisesRegex(OSError, "revoked", meet_thief, cluster.credential("newer"))
        with Client(cluster.edges, older) as client:
            client.publish("a", b"")
        self.assertRaisesRegex(OSError, "revoked", meet_thief, older)

    def test_replicas_state_the_date_while_no_signer_runs(self) -> None:
        self.cluster = self.enterContext(Cluster("--replicas", "5", "--edges", "1"))
        self.cluster.kill_signer()
        self.test_a_clock_past_the_end_of_the_edges_certificate()
        context, nonce = load_credential(self.cluster.credential("other")), bytes(16)
        three: list[bytes] = []

        def answered() -> bool:
            with contextlib.suppress(ValueError):
                answer, _ = context.renewer._ask(parse_address(self.cluster.edges[0]), date_nonce=nonce)
                three.extend(map(base64.b64decode, answer["witnesses"]))
            return bool(three)

        wait_until(answered)
        self.assertAlmostEqual(witnessed_date(context, three, nonce), time.time(), delta=600)
        changed = three[2][:-8] + bytes([three[2][-8] ^ 1]) + three[2][-7:]
        for statements, asked in (
            (three[:2], nonce),
            (three[:2] * 2, nonce),
            (three, b"1" * 16),
            ([*three[:2], changed], nonce),
        ):
            with self.assertRaises((ValueError, subprocess.CalledProcessError)):
                witnessed_date(context, statements, asked)

    def test_two_replicas_of_three_state_the_date(self) -> None:
        self.cluster.kill_signer()
        self.cluster.signal("replicas", 2, signal.SIGSTOP)
        self.addCleanup(self.cluster.signal, "replicas", 2, signal.SIGCONT)
        self.test_a_clock_past_the_end_of_the_edges_certificate()

    def test_a_clock_past_the_end_of_the_edges_certificate(self) -> None:
        credential = self.cluster.credential("gw", "--all-topics", "--lifetime", "3650d")
        program = (
            "import harrowgate, time; right = time.time; time.time = lambda: right() + 7 * 365 * 86400\n"
            f"harrowgate.Client({self.cluster.edges}, {str(credential)!r}).publish('a', b'x')"
        )
        subprocess.run([sys.executable, "-c", program], cwd=Path(__file__).parents[1], check=True, timeout=90)
        self.assertEqual([r.payload for r in self.cluster.records("a")], [b"x"])
