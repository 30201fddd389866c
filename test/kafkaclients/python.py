"""python.py kafka|aiokafka SERVERS CREDENTIAL.pem GROUP TOPIC [OFFSET]

Prints what main.go does, with a client id of its own. With an offset, it seeks there in each partition.
"""

import asyncio
import logging
import ssl
import sys
import time

library, servers, pem, group, topic, *offset = sys.argv[1:]
logging.basicConfig(level=logging.WARNING)
tls = ssl.create_default_context(cafile=pem)
tls.load_cert_chain(pem)
settings = dict(bootstrap_servers=servers.split(","), security_protocol="SSL", ssl_context=tls, group_id=group, client_id="job")
module = __import__(library)


def subscribe(consumer):
    class Seeker(module.ConsumerRebalanceListener):
        def on_partitions_revoked(self, revoked):
            pass

        def on_partitions_assigned(self, assigned):
            for partition in assigned if offset else ():
                consumer.seek(partition, int(offset[0]))

    consumer.subscribe([topic], listener=Seeker())
    return consumer


def show(r):
    headers = ",".join(f"{name}={value.decode()}" for name, value in r.headers)
    print(r.partition, r.offset, r.key.decode(), r.value.decode(), headers, flush=True)


async def read_with_aiokafka():
    async with subscribe(module.AIOKafkaConsumer(**settings)) as consumer:
        async for record in consumer:
            show(record)


def read_with_kafka_python():
    consumer = subscribe(module.KafkaConsumer(**settings))
    while True:
        time.sleep(0.1)  # the work of a real program, during which responses arrive
        try:
            for records in consumer.poll(1000).values():
                for record in records:
                    show(record)
        except Exception:
            logging.exception("poll failed")


if library == "aiokafka":
    asyncio.run(read_with_aiokafka())
else:
    read_with_kafka_python()
