package admin

import (
	"context"
	"errors"
	"testing"

	"corvale.example/harrowgate/internal/archive/volume"
	"corvale.example/harrowgate/internal/replica/archived"
)

func (s *scripted) TryRelisting(context.Context, []byte) (err error) {
	s.edit(func(s *scripted) { err = s.store })
	return err
}

func TestASwitchOfTheArchiveNeedsMostReplicasToReadTheStore(t *testing.T) {
	f := serve(t)
	relistings := []archived.Relisting{{Head: "a volume that is only dropped"}, {Store: "/mnt/second", Labels: make([]volume.Label, 1)}}
	for blind, replica := range f.replicas {
		if err := f.client.TryRelistings(t.Context(), relistings); (err == nil) != (blind < 3) {
			t.Errorf("%d of 5 replicas cannot read the store, and the check gives %v", blind, err)
		}
		replica.edit(func(s *scripted) { s.store = errors.New("this machine finds no backup") })
	}
}
