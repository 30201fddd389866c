package replica

import (
	"io"

	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// Replay returns the state that a disk holds: its checkpoint, and then its log through an op.
// With an error it returns the state as far as it got.
func Replay(disk vsr.Disk, found vsr.Recovered, through vsr.Op) (*broker.Broker, error) {
	state := broker.New()
	if found.Checkpoint.Op > 0 {
		err := disk.ReadCheckpoint(func(r io.Reader) error {
			loaded, _, err := LoadSnapshot(r)
			if err == nil {
				state = loaded
			}
			return err
		})
		if err != nil {
			return broker.New(), err
		}
	}
	for next := found.Checkpoint.Op + 1; next <= through && state.Err() == nil; {
		entries, err := disk.Read(next, vsr.MaxBody)
		if err != nil {
			return state, err
		}
		for _, e := range entries[:min(len(entries), int(through-next+1))] {
			state.Apply(e, nil)
			next++
		}
	}
	return state, state.Err()
}
