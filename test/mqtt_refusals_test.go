package test

import (
	"testing"

	"corvale.example/harrowgate/internal/proto/pki"
)

func TestInMQTT311APahoMeterThatWaitsForEachReadingGoesOnAfterARefusedStatus(t *testing.T) {
	c := startCalm(t, oneSmallGroup)
	const meter = `import sys, paho.mqtt.client as mqtt
client, readings = mqtt.Client("meter"), iter(range(3))
def send_next(*_):
    if (reading := next(readings, None)) is None:
        print("all acknowledged", flush=True)
    else:
        client.publish("energy", reading, 1)
client.on_publish = send_next
client.connect("127.0.0.1", int(sys.argv[1]))
client.publish("status\t", "up", 1)
send_next()
client.loop_forever()`
	c.startStock(pahoInterpreter(), "-c", meter, c.newMQTTLink(c.issue("gw", pki.RoleGateway)).port).expect("all acknowledged")
}
