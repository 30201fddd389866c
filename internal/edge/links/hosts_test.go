package links

import (
	"log/slog"
	"slices"
	"testing"

	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/edge/hub"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/wire"
)

func TestPingsSayHowManyGroupsShareAMachineAsReplicasMove(t *testing.T) {
	cfg := config.Edge{Groups: []config.ID{{1}, {2}, {3}}, Replicas: []string{
		"a:1", "b:1", "c:1",
		"c:2", "d:2", "e:2",
		"f:1", "f:2", "f:3",
	}}
	cfg.Dir = t.TempDir()
	var hosts Hosts
	var links []*link
	for index := range cfg.GroupCount() {
		book, err := cfg.OpenBook(index)
		if err != nil {
			t.Fatal(err)
		}
		hosts.replace(nil, book)
		group, _ := cfg.Group(index)
		h := hub.New(edge.Config{Replicas: 3, Group: group}, slog.New(slog.DiscardHandler))
		links = append(links, &link{lineup: &lineup{book: book}, Links: &Links{hub: h, hosts: &hosts}})
	}
	expect := func(when string, want ...uint8) {
		t.Helper()
		var got []uint8
		for _, l := range links {
			var m wire.Sharing
			frame, _, err := wire.Split(l.appendPing(nil), wire.MaxFrame)
			if err != nil || frame.Type() != wire.TypeSharing || m.Decode(frame.Body()) != nil {
				t.Fatalf("%s, a ping began with %x: %v", when, frame, err)
			}
			got = append(got, m.Groups)
		}
		if !slices.Equal(got, want) {
			t.Errorf("%s, the groups were told %v, want %v", when, got, want)
		}
	}
	expect("at first", 2, 2, 1)
	links[1].learn([]byte(`[{"since":1,"peer":"g:3","link":"g:2"},{},{}]`))
	expect("after a move to a new machine", 1, 1, 1)
	links[2].learn([]byte(`[{"since":1,"peer":"a:3","link":"a:2"},{},{}]`))
	expect("after a move to another group's machine", 2, 1, 2)
}
