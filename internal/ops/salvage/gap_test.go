package salvage

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/ops/registry"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/vsr"
)

func TestSeamCommitsRevocationsWhateverTheSurvivorsLead(t *testing.T) {
	backup := time.Date(2031, 5, 1, 12, 0, 0, 0, time.UTC)
	for _, lead := range []time.Duration{0, 24 * time.Hour} {
		state := broker.New()
		head := vsr.Seal(vsr.Header{
			Op: 1, Last: 1, Numbers: 1, Kind: vsr.KindBatch, Format: uint8(wire.Format3), Clock: uint64(backup.Add(lead).UnixMilli()),
		}, broker.AppendLead(make([]byte, vsr.HeaderSize), lead))
		state.Apply(head, nil)
		revoked := uint64(backup.Add(time.Hour).UnixNano())
		seam := Seam{Now: backup.Add(2 * time.Hour), Revocations: []registry.RevokedName{{Name: "thief", Pending: []uint64{revoked}}}}
		due, later := seam.due(head.Header, state.Lead())
		err := checkRevoked(state, seam.entries(head.Header, 1000, state.Timing(), due), due)
		if got := state.RevokedBefore(wire.KeyOf("thief"), seam.Now); err != nil || got != revoked || len(later) > 0 || state.Lead()-state.Timing().Skipped != lead {
			t.Errorf("with a lead of %v it is revoked before %d, and %q are put off: %v", state.Lead(), got, later, err)
		}
	}
}

func TestTheOperatorsClockMovesNeitherTheDateNorTheExpiryClock(t *testing.T) {
	lost := time.Date(2031, 5, 1, 12, 0, 0, 0, time.UTC)
	for _, ahead := range []time.Duration{-time.Hour, 0, time.Hour, 400 * 24 * time.Hour} {
		state := broker.New()
		head := vsr.Seal(vsr.Header{
			Op: 1, Last: 1, Numbers: 1, Kind: vsr.KindBatch, Format: uint8(wire.Format7), Clock: uint64(lost.Add(wire.ClockJump).UnixMilli()),
		}, broker.AppendLead(make([]byte, vsr.HeaderSize), wire.ClockJump))
		state.Apply(head, nil)
		expiry := state.ExpiryClock()
		for _, e := range (Seam{Now: lost.Add(ahead)}).entries(head.Header, 1000, state.Timing(), nil) {
			state.Apply(e, nil)
			if date, _ := state.Leads().Date(&e.Header); date.Sub(lost) != time.Millisecond || state.ExpiryClock() != expiry+1 || state.Err() != nil {
				t.Errorf("a clock that is %v ahead gives the date %v, and adds %d ms to the expiry clock: %v", ahead, date, state.ExpiryClock()-expiry, state.Err())
			}
		}
	}
}

// Between the revocation of a rotated certificate and word of the new one, a gateway's commands would be released.
func TestSeamTellsOfNewCertificatesBeforeItRevokesOldOnes(t *testing.T) {
	follow := broker.AppendFollow(nil, 0, broker.RegisterMark{}, []broker.Follower{{Name: "valve", Issued: 2, Prefixes: []string{"commands/"}}})
	entries := Seam{Follow: [][]byte{follow}}.entries(vsr.Header{}, 1000, broker.Timing{}, []registry.Revocation{{Name: "valve", IssuedBefore: 2}})
	find := func(command []byte) int {
		return slices.IndexFunc(entries, func(e vsr.Entry) bool { return bytes.Contains(e.Body(), command) })
	}
	if told, revoked := find(follow), find(broker.AppendRevoke(nil, "valve", 2)); told < 0 || revoked < told {
		t.Errorf("the new certificate is in entry %d, and the revocation in entry %d", told, revoked)
	}
}
