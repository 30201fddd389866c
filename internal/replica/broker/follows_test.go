package broker

import (
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// releasingPrimary is in format 3, and releases whatever has been read.
func releasingPrimary() *primary {
	p := newPrimary2(func(l *Limits) { l.KeepBytes = 0 })
	p.head.Format = uint8(wire.Format3)
	return p
}

// upgradeTo takes the log to a format, and tells it of an empty register, as the operator does after an upgrade.
func (p *primary) upgradeTo(format wire.Format) {
	p.head.Format = uint8(format)
	p.commitEntry(AppendFollow(nil, 0, RegisterMark{}, nil))
}

// put writes a record whose payload is its topic.
func (p *primary) put(t *testing.T, topic string) wire.Commit {
	t.Helper()
	return p.answered(t, p.visitNow("writer", newWrite(topic, topic))).Replies[0].Commit
}

// operate runs an operation on the position that is named after its owner.
func (p *primary) operate(t *testing.T, owner string, gateway bool, op wire.PositionOp, prefix string, commit wire.Commit) {
	t.Helper()
	cmd := command(owner, wire.KindPosition, (&wire.Position{Op: op, Name: []byte(owner), Prefix: []byte(prefix), Commit: commit}).Append(nil))
	cmd.Heard, cmd.Gateway = p.entry.Commit, gateway
	if result := p.positioned(t, cmd); result != wire.OK {
		t.Fatalf("operation %d of %s gave %v", op, owner, result)
	}
}

// readUp has a position pass all that is committed, and lets the sweep go round.
func (p *primary) readUp(t *testing.T, owner string, gateway bool, prefix string) {
	t.Helper()
	p.operate(t, owner, gateway, wire.PositionOpen, prefix, 0)
	p.operate(t, owner, gateway, wire.PositionAdvance, prefix, p.entry.Commit)
	p.pass(2 * time.Second)
}

func (p *primary) issue(name string, issued uint64, prefixes ...string) {
	p.commitEntry(AppendFollow(nil, 0, RegisterMark{Size: issued}, []Follower{{Name: name, Issued: issued, Prefixes: prefixes}}))
}

func (p *primary) requireReleased(t *testing.T, topic string, record wire.Commit, want bool) {
	t.Helper()
	p.requireRestartChangesNothing(t)
	if got := p.topicLog.View().Ledger.Released([]byte(topic)) >= record; got != want {
		t.Fatalf("record %d of %s is released: %t", record, topic, got)
	}
}

func TestAnAuditorDoesNotReleaseWhatAGatewayWasIssuedToFollow(t *testing.T) {
	p := releasingPrimary()
	p.issue("gw-7", 1, "commands/gw-7/")
	command, other := p.put(t, "commands/gw-7/valves"), p.put(t, "commands/nobody/valves")
	p.readUp(t, "audit", false, "commands/")
	p.requireReleased(t, "commands/nobody/valves", other, true)
	p.requireReleased(t, "commands/gw-7/valves", command, false)
	if pin := p.Stats().Pin; pin.Followed != "commands/gw-7/" || pin.Consumer != "" {
		t.Errorf("the log is said to be held by %+v", pin)
	}

	p.operate(t, "gw-7", true, wire.PositionOpen, "commands/gw-7/", 0)
	p.operate(t, "gw-7", true, wire.PositionDelete, "", 0)
	p.pass(2 * time.Second)
	p.requireReleased(t, "commands/gw-7/valves", command, false)
	p.readUp(t, "gw-7", true, "commands/gw-7/")
	p.requireReleased(t, "commands/gw-7/valves", command, true)
}

func TestInFormat3TheMarkOfARestoreHoldsNothing(t *testing.T) {
	p := releasingPrimary()
	p.commitEntry(AppendFollow(nil, 0, Unsure, nil))
	record := p.put(t, "commands/nobody/valves")
	p.readUp(t, "audit", false, "commands/")
	p.pass(2 * time.Second)
	p.requireReleased(t, "commands/nobody/valves", record, true)
}

func TestARestoredClusterReleasesNothingUntilItIsToldOfTheRegister(t *testing.T) {
	p := releasingPrimary()
	p.head.Format = uint8(wire.Format4)
	p.commitEntry(AppendFollow(nil, 0, Unsure, nil))
	command, other := p.put(t, "commands/gw-7/valves"), p.put(t, "commands/nobody/valves")
	p.readUp(t, "audit", false, "commands/")
	p.requireRestartChangesNothing(t)
	p.commitEntry(AppendFollow(nil, 1<<64-1, RegisterMark{Size: 9}, []Follower{{Name: "gw-7", Issued: 1, Prefixes: []string{"commands/gw-7/"}}}))
	p.pass(2 * time.Second)
	p.requireReleased(t, "commands/nobody/valves", other, false)

	p.commitEntry(AppendFollow(nil, 0, RegisterMark{Size: 9}, nil))
	p.pass(2 * time.Second)
	p.requireReleased(t, "commands/nobody/valves", other, true)
	p.requireReleased(t, "commands/gw-7/valves", command, false)
}

func TestASharedPrefixWaitsForEveryGateway(t *testing.T) {
	p := releasingPrimary()
	p.issue("early", 1, "all/")
	p.issue("late", 2, "all/")
	valves, firmware := p.put(t, "all/valves"), p.put(t, "all/firmware")
	p.readUp(t, "early", true, "all/")
	p.requireReleased(t, "all/valves", valves, false)
	p.readUp(t, "late", true, "all/valves")
	p.requireReleased(t, "all/valves", valves, true)
	p.requireReleased(t, "all/firmware", firmware, false)
}

func TestAHoldEndsWithTheRightToFollow(t *testing.T) {
	for name, end := range map[string]func(*primary){
		"revoked":        func(p *primary) { p.commitEntry(AppendRevoke(nil, "gw", 11)) },
		"issued without": func(p *primary) { p.issue("gw", 11) },
	} {
		t.Run(name, func(t *testing.T) {
			p := releasingPrimary()
			p.issue("gw", 10, "commands/")
			p.commitEntry(AppendRevoke(nil, "gw", 10)) // as at the end of a rotation
			command := p.put(t, "commands/1")
			p.readUp(t, "audit", false, "")
			p.requireReleased(t, "commands/1", command, false)
			end(p)
			p.issue("gw", 10, "commands/") // a late copy
			p.pass(2 * time.Second)
			p.requireReleased(t, "commands/1", command, true)
		})
	}
}

func TestAFollowCommandThatIsCutShortIsRefused(t *testing.T) {
	p := releasingPrimary()
	var cmd wire.Command
	_, _ = cmd.Next(AppendFollow(nil, 0, RegisterMark{Size: 9}, []Follower{{Name: "gw", Issued: 1, Prefixes: []string{"commands/"}}}))
	cmd.Body = cmd.Body[:len(cmd.Body)-1]
	if err := p.commitEntry(cmd.Append(nil)).Err; err == nil || p.Stats().Register.Size != 0 {
		t.Errorf("it gave %v, and left %+v", err, p.Stats().Register)
	}
}

func TestARevocationEndsAHoldOnlyOnceItIsRepeatedByName(t *testing.T) {
	p := releasingPrimary()
	p.head.Format = uint8(wire.Format4)
	p.commitEntry(AppendRevokeKey(nil, wire.Revocation{Key: wire.KeyOf("gw"), IssuedBefore: 20}, ""))
	p.requireRestartChangesNothing(t)
	p.issue("gw", 10, "commands/")
	record := p.put(t, "commands/valves")
	p.commitEntry(AppendRevoke(nil, "gw", 15)) // from a folder that does not know of the latest
	p.readUp(t, "audit", false, "commands/")
	p.requireReleased(t, "commands/valves", record, false)

	p.commitEntry(AppendRevoke(nil, "gw", 20))
	p.issue("gw", 10, "commands/")
	p.pass(2 * time.Second)
	p.requireReleased(t, "commands/valves", record, true)
}

func TestAnUpgradeWithAStopReleasesNothingUntilItIsToldOfTheRegister(t *testing.T) {
	for _, old := range []wire.Format{wire.Format2, wire.Format3} {
		p := releasingPrimary()
		p.head.Format = uint8(old)
		other := p.put(t, "commands/nobody/valves")
		p.head.Format = uint8(wire.LatestFormat)
		command := p.put(t, "commands/gw-7/valves")
		p.readUp(t, "audit", false, "commands/")
		p.requireReleased(t, "commands/gw-7/valves", command, false)

		p.commitEntry(AppendFollow(nil, 1<<64-1, RegisterMark{Size: 9}, []Follower{{Name: "gw-7", Issued: 1, Prefixes: []string{"commands/gw-7/"}}}))
		p.pass(2 * time.Second)
		p.requireReleased(t, "commands/nobody/valves", other, false)

		p.commitEntry(AppendFollow(nil, 0, RegisterMark{Size: 9}, nil))
		p.pass(2 * time.Second)
		p.requireReleased(t, "commands/nobody/valves", other, true)
		p.requireReleased(t, "commands/gw-7/valves", command, false)
	}
}
