package test

import (
	"crypto/tls"
	"errors"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/local/localtest"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/directory"
)

const carryPurpose = "harrowgate: a message between groups, version 1"

// The test is the only edge of group 1, and answers its primary's questions in the name of group 0.
func TestAGroupTakesNewsOnlyFromAReplicaOfTheGroupThatItAsked(t *testing.T) {
	c := start(t, local.Options{Groups: 2, Replicas: 3, Edges: 1})
	load := func(name string) *pki.Credential {
		credential, err := pki.Load(c.Config.CredentialPath(name))
		c.must(err)
		return credential
	}
	edge, revoked := load("edge-0"), load("replica-0-2")
	c.command(argv("renew replica-0-2"))
	c.command([]string{"credential", "revoke", "replica-0-2", "--keep", c.Config.CredentialPath("replica-0-2")})
	c.must(c.Edges[0].Stop())

	primary := c.primaryOf(1)
	conn, err := tls.Dial("tcp", c.Config.Replicas[c.Config.Place(1, primary.Index)].Link, edge.GroupTLS(c.Config.Group(1)))
	c.must(err)
	defer conn.Close()
	c.must(conn.SetDeadline(time.Now().Add(localtest.Patience)))
	answerNextQuestion := func(signer *pki.Credential) {
		var frame wire.Frame
		for frame == nil || frame.Type() != wire.TypeCarry {
			_, err = conn.Write(new(wire.Ping).Append(nil))
			c.must(err)
			frame, err = wire.ReadFrame(conn, nil, wire.MaxFrame)
			c.must(err)
		}
		var carried wire.Carry
		c.must(carried.Decode(frame.Body()))
		_, text, err := edge.Verify(carryPurpose, carried.Signed, time.Now())
		c.must(err)
		question, err := directory.DecodeMessage(text)
		c.must(err)
		answer := directory.Message{Answer: true, To: 1, Asker: question.Asker, Revocations: []wire.Revocation{{Key: wire.KeyOf("victim of " + signer.Name), IssuedBefore: 1}}}
		signed, err := signer.Sign(carryPurpose, answer.Append(nil))
		c.must(err)
		_, err = conn.Write((&wire.Carry{To: 1, Signed: signed}).Append(nil))
		c.must(err)
	}
	honest := load("replica-0-0")
	signers := []*pki.Credential{edge, c.issue("meter", pki.RoleGateway), load("replica-1-1"), revoked, honest}
	for _, signer := range signers {
		answerNextQuestion(signer)
	}
	c.eventually("the replica's answer is taken", func() error {
		if c.primaryOf(1).Revocations == primary.Revocations {
			answerNextQuestion(honest)
			return errors.New("it is not")
		}
		return nil
	})
	for _, signer := range signers {
		has, err := c.Groups[1].Revoked(c.ctx(), c.Groups[1].Glance(c.ctx()), []string{"victim of " + signer.Name})
		if c.must(err); (has.Before[0] != 0) != (signer == honest) {
			t.Errorf("an answer that %s signed has revoked before %d", signer.Name, has.Before[0])
		}
	}
}
