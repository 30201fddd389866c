package test

import (
	"path/filepath"
	"regexp"
	"testing"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/mqttclient"
)

func TestAPromotionListsTheWillsThatItDrops(t *testing.T) {
	east, to := startCalm(t, local.Options{Replicas: 3, Edges: 1}), filepath.Join(t.TempDir(), "backup")
	credential, _ := east.issueByCommand("pump --role gateway --all-topics")
	east.connectWithWill(credential, 0, "device", mqttclient.Will{Topic: "status/pump", Payload: "offline"})
	times := commandJSON[struct{ Times []struct{ Through string } }](east, "backup", "--to", to, "--timeout", "50s").Times
	west := east.warmStandby(to)
	west.awaitStandby(times[len(times)-1].Through)
	said := west.command(argv("promote --rehearsal"), "1 MQTT wills are dropped")
	name := regexp.MustCompile(`dropped-wills\S+`).FindString(said)
	for _, r := range west.Replicas {
		west.must(mentions(fileText(filepath.Join(r.Dir, name)), listOf(`{"credential":"pump","topic":"status/pump","payload_base64":"b2ZmbGluZQ==","retain":false}`)))
	}
}
