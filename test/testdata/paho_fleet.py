"""Paho clients that publish at QoS 2 until standard input ends, and then print how much each has.

Arguments: the edges as host:port,host:port, and then one credential file for each client.
Each payload is a number, which rises after every fourth message. Each client logs as those of paho_fleet.c do.
"""

import random
import sys
import threading
import time
from pathlib import Path

from paho.mqtt import client as mqtt

WINDOW = 20  # Paho's own limit on messages in flight


class Client(mqtt.Client):
    """Paho forgets that it has sent a PUBREL if it needs two tries to reconnect, and publishes the message again.

    The standard forbids that, and requires a server to take it for a new message.
    """

    def reconnect(self) -> int:
        with self._out_message_mutex:
            for message in self._out_messages.values():
                if message.state == mqtt.mqtt_ms_resend_pubrel:
                    message.state = mqtt.mqtt_ms_wait_for_pubcomp
        return super().reconnect()


class Device(threading.Thread):
    def __init__(self, edges: list[str], pem: Path, stop: threading.Event) -> None:
        super().__init__(name=pem.stem, daemon=True)
        self.edges, self.stop = edges, stop
        self.published = self.finished = self.connections = 0
        self.online, self.due = False, 0.0
        self.log, self.lines = pem.with_suffix(".log"), list[str]()
        self.numbers: dict[int, int] = {}  # by packet id
        self.client = Client(client_id="device", clean_session=False)
        self.client.tls_set(str(pem), str(pem))
        self.client.on_connect, self.client.on_publish = self.connected, self.completed

    def connected(self, _client: object, _data: object, _flags: object, code: int) -> None:
        self.online = code == 0
        if self.online:
            self.connections += 1
            self.lines.append("connected\n")

    def completed(self, _client: object, _data: object, packet_id: int) -> None:
        self.finished += 1
        self.lines.append(f"completed {self.numbers.pop(packet_id)}\n")

    def run(self) -> None:
        while not self.stop.is_set() or self.finished < self.published:
            try:
                if self.client.socket() is None or self.client.loop(0.2) != mqtt.MQTT_ERR_SUCCESS:
                    self.reconnect()
                elif self.online and not self.stop.is_set() and time.monotonic() >= self.due:
                    self.publish()
            except OSError:  # Paho lets some errors of TLS through
                self.reconnect()
        self.log.write_text("".join(self.lines))

    def publish(self) -> None:
        self.due = time.monotonic() + random.uniform(0, 2)
        for _ in range(min(random.randint(1, 6), WINDOW - self.published + self.finished)):
            payload = str(self.published // 4)
            packet_id = self.published % 65535 + 1
            self.numbers[packet_id] = self.published
            self.lines.append(f"sent {self.published} {packet_id} {payload}\n")
            self.published += 1  # Paho keeps the message even if sending it fails
            if self.client.publish(f"fleet/{self.name}", payload, qos=2).rc != mqtt.MQTT_ERR_SUCCESS:
                return

    def reconnect(self) -> None:
        self.online = False
        time.sleep(random.uniform(0.05, 0.5))
        host, port = random.choice(self.edges).rsplit(":", 1)
        try:
            self.client.connect(host, int(port))
        except OSError:
            pass


ended = threading.Event()
devices = [Device(sys.argv[1].split(","), Path(pem), ended) for pem in sys.argv[2:]]
for device in devices:
    device.start()
while not all(device.published for device in devices):
    time.sleep(0.1)
print("publishing", flush=True)
sys.stdin.read()
ended.set()
for device in devices:
    device.join()
    print(device.name, device.published, device.connections)
