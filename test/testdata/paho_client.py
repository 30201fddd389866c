"""Publishes one message with Paho, or without -m prints the messages of a subscription."""

import argparse

from paho.mqtt import client as mqtt

parser = argparse.ArgumentParser()
for name in ("host", "port", "pem", "version", "transport", "-t", "-q", "-m"):
    parser.add_argument(name)
args = parser.parse_args()

client = mqtt.Client(protocol=mqtt.MQTTv5 if args.version == "5" else mqtt.MQTTv311, transport=args.transport)
client.tls_set(args.pem, args.pem)
client.connect(args.host, int(args.port))
if args.m is None:
    client.on_message = lambda _client, _data, message: print(message.payload.decode())
    client.on_connect = lambda *_: client.subscribe(args.t, int(args.q))
else:
    client.on_publish = lambda *_: client.disconnect()
    client.on_connect = lambda *_: client.publish(args.t, args.m, int(args.q))
client.loop_forever()
