package main

import (
	"context"
	"errors"
	"fmt"
	"strconv"

	"corvale.example/harrowgate/internal/proto/wire"
)

// fillTable registers the idle sessions.
func (p *harrowgatePeer) fillTable(ctx context.Context) error {
	if p.idleSessions == 0 {
		return nil
	}
	link, commit, err := p.dialPrimary(ctx)
	if err != nil {
		return err
	}
	defer func() { _ = link.Close() }()
	registered := func(a *wire.Answer) error {
		if a.Result != wire.Registered {
			return fmt.Errorf("an idle session got %v", a.Result)
		}
		return nil
	}
	const perBatch = 2000
	for first := 0; first < p.idleSessions; first += perBatch {
		var commands []byte
		for i := first; i < min(first+perBatch, p.idleSessions); i++ {
			name := "idle-" + strconv.Itoa(i)
			commands = appendSubmit(commands, name, &wire.Submit{Nonce: wire.KeyOf(name), Since: wire.Commit(commit), Window: wire.MaxWindow})
		}
		if err := errors.Join(link.send(uint64(first), commands), link.receive(registered)); err != nil {
			return err
		}
	}
	return nil
}
