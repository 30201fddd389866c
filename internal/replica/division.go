package replica

import (
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
)

// A division is a batch of which only some commands are logged. The others are
// answered from applied state, and the edge gets all the answers in one frame.
type division struct {
	logged  []bool    // for each command
	answers [2][]byte // the frames of the two parts, as they become ready
}

// divide logs those of a batch's commands that are chosen, and answers the rest
// without the log. choose is given each command and its place in the batch.
func (n *Node) divide(from *Edge, b *wire.Batch, choose func(i int, cmd *wire.Command) bool) error {
	d, logged, refused := new(division), *b, *b
	logged.Commands, refused.Commands = make([]byte, 0, len(b.Commands)), nil
	var cmd wire.Command
	barrier := false
	for commands := b.Commands; len(commands) > 0; {
		rest, _ := cmd.Next(commands) // Parse has checked them
		chosen := choose(len(d.logged), &cmd)
		part := &refused
		if chosen {
			part = &logged
		}
		barrier = barrier || !chosen && needsLeader(&cmd)
		part.Commands, d.logged = append(part.Commands, commands[:len(commands)-len(rest)]...), append(d.logged, chosen)
		commands = rest
	}
	if len(logged.Commands) == 0 || len(refused.Commands) == 0 {
		d = nil
	}
	var err error
	switch {
	case barrier:
		err = n.confirmLater(from, &refused, d)
	case len(refused.Commands) > 0 || len(b.Commands) == 0:
		err = n.peek(from, &refused, d, (*broker.Broker).Peek)
	}
	if err != nil {
		return err
	}
	if len(logged.Commands) > 0 {
		survey, _ := wire.SurveyCommands(logged.Commands)
		n.log(from, &logged, survey, d)
	}
	return nil
}

// needsLeader reports whether a deposed primary's answer to a command could be out of date.
func needsLeader(cmd *wire.Command) bool {
	var p wire.Position
	return cmd.Kind == wire.KindBarrier || cmd.Kind == wire.KindPosition && cmd.DecodePosition(&p) == nil && p.Asks()
}

// join takes the Answers frame of one part. It returns that of the whole batch,
// or nil while the other part is awaited. A nil division has only one part.
func (d *division) join(logged bool, frame []byte) []byte {
	if d == nil {
		return frame
	}
	d.answers[wire.Flag(logged, 1)] = frame
	if d.answers[0] == nil || d.answers[1] == nil {
		return nil
	}
	var parts [2]wire.Answers
	for i := range parts {
		_ = parts[i].Decode(wire.Frame(d.answers[i]).Body()) // the broker has just made them
	}
	whole := wire.BeginAnswers(make([]byte, 0, len(d.answers[0])+len(d.answers[1])), parts[0].ID)
	for _, logged := range d.logged {
		part := &parts[wire.Flag(logged, 1)]
		_, rest, _ := wire.NextAnswer(part.Frames)
		whole, part.Frames = append(whole, part.Frames[:len(part.Frames)-len(rest)]...), rest
	}
	return wire.End(whole, 0)
}
