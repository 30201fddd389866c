package drill

import (
	"strings"
	"testing"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/local/localtest"
	"corvale.example/harrowgate/internal/proto/pki"
)

// A real gateway has the name and the topic that the scenario's group "g" would suggest.
func TestADrillKeepsApartFromRealRecordsAndGateways(t *testing.T) {
	t.Parallel()
	cluster, ctx := localtest.Start(t, local.Options{Replicas: 3, Sessions: 100}), localtest.Context(t)
	credential, err := cluster.Authority.Issue(pki.Identity{Name: "g-0", Role: pki.RoleGateway})
	if err != nil {
		t.Fatal(err)
	}
	gateway, err := client.New(client.Config{Edges: cluster.Gateways(), Transport: &client.TLSTransport{Config: credential.ClientTLS(pki.RoleEdge)}})
	if err != nil {
		t.Fatal(err)
	}
	defer gateway.Kill()
	if _, err := gateway.PublishWrite(ctx, client.Write{Topic: "g/0", Payload: []byte("unread"), Tag: 77_777}); err != nil {
		t.Fatal(err)
	}
	expectAllAcknowledged(t, run(t, plan(t, 2), Options{Dir: cluster.Dir}))

	ctx = localtest.Context(t)
	positions, err := cluster.Admin.Consumers(ctx)
	if err != nil || len(positions) == 0 {
		t.Fatalf("the drill left %d positions (%v)", len(positions), err)
	}
	for _, p := range positions {
		if topic := "g/0"; strings.HasPrefix(topic, p.Prefix) {
			t.Errorf("position %q releases the real record", p.Name)
		}
	}
	if tag, err := gateway.LastAppliedTag(ctx); tag != 77_777 {
		t.Errorf("the real gateway's last tag is %d (%v)", tag, err)
	}
	if ack, err := gateway.Publish(ctx, "g/0", nil); ack.Offset != 1 {
		t.Errorf("the real topic's second record has offset %d (%v)", ack.Offset, err)
	}
}
