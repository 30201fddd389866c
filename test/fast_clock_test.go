package test

import (
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/mqttclient"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/issuing"
	"corvale.example/harrowgate/internal/ops/registry"
	"corvale.example/harrowgate/internal/proto/mqtt"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/renewal"
	"corvale.example/harrowgate/internal/proto/seal"
	"corvale.example/harrowgate/internal/proto/wire"
)

// issueAhead writes NAME.pem as a machine does whose clock is an hour ahead, and which reaches no cluster.
func (w workbench) issueAhead(name string) []registry.Grant {
	w.t.Helper()
	ahead, err := w.Authority.Issue(pki.Identity{Name: name, Role: pki.RoleGateway, Issued: uint64(time.Now().Add(time.Hour).UnixNano())})
	w.must(err, os.WriteFile(w.path(name+".pem"), ahead.PEM(), 0o600))
	return []registry.Grant{registry.GrantOf(ahead)}
}

func (w workbench) awaitRevoked(file string) {
	w.t.Helper()
	w.eventually(file+" is refused", func() error {
		out, _ := w.try("since " + file)
		return mentions(out, listOf("revoked"))
	})
}

func TestARevocationCoversACertificateFromAFastClock(t *testing.T) {
	w := start(t, oneSmallGroup).workbench()
	night := w.anotherOperator("night")
	w.must(registry.Of(w.Config).Record(w.issueAhead("listed")))
	w.command(argv("credential revoke listed"))
	w.issueAhead("met")
	w.handshake("met.pem")
	night.command(argv("credential revoke met --allow-unknown"))

	w.must(registry.Of(w.Config).Record(w.issueAhead("pending")), w.EachReplica((*local.Replica).Kill))
	w.commandFails(argv("credential revoke pending --timeout 100ms"), "pending")
	w.must(w.EachReplica((*local.Replica).Start))
	w.ready()
	w.command(argv("credential revoke --again"))

	for _, name := range listOf("listed", "met", "pending") {
		w.awaitRevoked(name + ".pem")
		w.issueFile(name, "next.pem")
		w.run("since next.pem", "commit")
		w.command(argv("credential revoke " + name))
		w.awaitRevoked("next.pem")
	}
}

// cutOffFolder returns a copy of the cluster's folder that reaches no replica, and so cannot check its clock.
func (w workbench) cutOffFolder() workbench {
	w.t.Helper()
	folder := w.copyWithAuthority()
	file := filepath.Join(folder.Dir, "cluster.toml")
	text := fileText(file)
	for i, replica := range w.Config.Replicas {
		text = strings.ReplaceAll(text, replica.Admin, net.JoinHostPort(config.Host(replica.Admin), fmt.Sprint(1+i)))
	}
	w.must(os.WriteFile(file, []byte(text), 0o600))
	return workbench{folder, w.dir}
}

// What a folder issues after a revocation that it has not heard of is what a fast clock would have had it issue before.
func TestARevocationCoversAFastCertificateThatNobodyKnowsOf(t *testing.T) {
	w := startSigning(t)
	cutOff := w.cutOffFolder()
	w.command(argv("credential revoke meter --allow-unknown"))
	w.command(argv("credential revoke night --allow-unknown"))
	cutOff.issueFile("meter", "fast.pem")
	cutOff.command(listOf("add-operator", "night", "--out", w.path("night")))
	w.awaitRevoked("fast.pem")
	w.run("request fast.pem meter | est fast.pem simplereenroll --data-binary @- || true", "revoked")
	w.run("cp $GRID/cluster.toml night; ! "+w.folderArgs()[0]+" limits --timeout 10s --dir night", "revoked")

	// A folder that knows of one revocation does not escape the next.
	informed := w.cutOffFolder()
	w.issueFile("meter", "next.pem")
	informed.issueFile("meter", "faster.pem")
	w.run("since faster.pem", "commit")
	w.command(listOf("credential", "revoke", "meter", "--keep", w.path("next.pem")))
	w.awaitRevoked("faster.pem")
	w.awaitRevoked("fast.pem")
	w.run("since next.pem", "commit")
}

func TestARevocationCoversTheTicketAndRenewalOfAFastCertificate(t *testing.T) {
	w := startSigning(t)
	cutOff := w.cutOffFolder()
	w.issueFile("meter", "kept.pem")
	cutOff.issueFile("meter", "gw.pem")
	w.run(strings.ReplaceAll(renewalScript(w.HTTP()[0]), "gw-17", "meter"))
	s := w.sealer(w.credentialIn("gw.pem"))
	s.awaitReply(0, seal.Answered, wire.TypePong)
	w.command(listOf("credential", "revoke", "meter", "--keep", w.path("kept.pem")))
	s.awaitReply(0, seal.Answered, wire.TypeError)
	w.awaitRevoked("gw.pem")
}

func TestARevocationDropsTheWillOfAFastCertificate(t *testing.T) {
	w := startCalm(t, local.Options{Replicas: 3, Edges: 2}).workbench()
	cutOff, reader := w.cutOffFolder(), w.connectMQTT(w.issue("monitor", pki.RoleConsumer), 1)
	reader.ask(reader.Subscribe(1, 1, "meters/#"), mqtt.SubAck)
	w.issueFile("meter", "kept.pem")
	cutOff.issueFile("meter", "fast.pem")
	cutOff.issueFile("other", "other.pem")
	w.connectWithWill(w.credentialIn("fast.pem"), 0, "thief", mqttclient.Will{Topic: "meters/meter/status", Payload: "forged"})
	w.command(listOf("credential", "revoke", "meter", "--keep", w.path("kept.pem")))
	w.awaitRevoked("fast.pem")
	w.connectWithWill(w.credentialIn("other.pem"), 0, "other", mqttclient.Will{Topic: "meters/other/status", Payload: "stranded"})
	w.must(w.Edges[0].Stop())
	reader.take("stranded")
	w.must(w.connectWithWill(w.credentialIn("other.pem"), 1, "other", mqttclient.Will{Topic: "meters/other/status", Payload: "gone"}).Close())
	reader.take("gone")
}

func TestAFolderThatNeverReachesTheClusterReplacesItsCredentials(t *testing.T) {
	w := startCalm(t, oneSmallGroup).workbench()
	cutOff := w.cutOffFolder()
	keep := func(file string) { w.command(listOf("credential", "revoke", "meter", "--keep", w.path(file))) }
	cutOff.issueFile("meter", "first.pem")
	cutOff.issueFile("meter", "second.pem")
	keep("second.pem")
	w.awaitRevoked("first.pem")
	cutOff.issueFile("meter", "third.pem")
	w.run("since second.pem", "commit")
	w.run("since third.pem", "commit")

	w.command(argv("credential revoke meter --allow-unknown"))
	w.awaitRevoked("third.pem")
	w.run(strings.Join(cutOff.folderArgs("credential issue meter --role gateway --out fourth.pem"), " "), "credential revoke --keep")
	w.awaitRevoked("fourth.pem")
	keep("fourth.pem")
	w.eventually("the replacement is served", func() error {
		out, _ := w.try("since fourth.pem")
		return mentions(out, listOf("commit"))
	})
	w.awaitRevoked("third.pem")
}

func TestAnOfflineIssueWarnsOfANameThatItsOwnFolderHasRevokedToo(t *testing.T) {
	w := startCalm(t, oneSmallGroup).workbench()
	w.issueFile("meter", "first.pem")
	w.command(argv("credential revoke meter"))
	w.run(strings.Join(w.cutOffFolder().folderArgs("credential issue meter --role gateway --all-topics --out second.pem"), " "), "credential revoke --keep")
}

func TestReplicasStateTheDateWhileNoSignerRuns(t *testing.T) {
	c := startCalm(t, oneSmallGroup)
	c.eventually("three replicas state the date", c.askWitnessedDate)
}

func TestAFastGatewayLearnsTheDateWhileNoSignerAndOnlyTwoReplicasRun(t *testing.T) {
	c := start(t, oneSmallGroup)
	c.eventually("the replicas state the date", c.askWitnessedDate)
	_, backups := c.roles()
	c.must(backups[0].Kill())
	c.publish(c.client("punctual", 1), "t", "served")
	c.eventually("two replicas state the date", c.askWitnessedDate)
}

// askWitnessedDate asks an edge for the replicas' date, as a gateway does whose clock is ahead.
func (c *cluster) askWitnessedDate() error {
	gateway, nonce := c.issue("gw", pki.RoleGateway), make([]byte, renewal.NonceSize)
	settings := gateway.ClientTLS(pki.RoleEdge)
	settings.NextProtos = []string{renewal.ALPN}
	conn, err := (&tls.Dialer{Config: settings}).DialContext(c.ctx(), "tcp", c.Gateways()[0])
	if err != nil {
		return err
	}
	defer conn.Close()
	var answer renewal.Answer
	if err := errors.Join(json.NewEncoder(conn).Encode(renewal.Ask{DateNonce: nonce}), json.NewDecoder(conn).Decode(&answer)); err != nil {
		return err
	}
	date, err := gateway.WitnessedDate(gateway.Cluster, answer.Witnesses, nonce)
	if err == nil && time.Since(date).Abs() > 10*time.Minute {
		c.t.Errorf("they say %v", date)
	}
	return err
}

func TestNothingIsIssuedOnAClockThatIsAheadOfTheClusters(t *testing.T) {
	c := startCalm(t, oneSmallGroup)
	c.eventually("the clock is refused", func() error {
		_, _, err := issuing.ClockLead(c.ctx(), c.Config, func() time.Time { return time.Now().Add(time.Hour) })
		return mentions(fmt.Sprint(err), listOf("ahead of the cluster's date"))
	})
}

// A certificate that has yet to begin stands for any, as an edge sees it whose clock is behind.
func TestAnEdgeWithoutTheClustersDateRejectsNobodyForGood(t *testing.T) {
	c := start(t, oneSmallGroup)
	early, err := c.Authority.Issue(pki.Identity{Name: "gw", Role: pki.RoleGateway, Issued: uint64(time.Now().Add(72 * time.Hour).UnixNano())})
	c.must(err, c.Edges[0].Kill(), c.EachReplica((*local.Replica).Kill), c.Edges[0].Start())
	var answer error
	connect := func() error {
		conn, err := (&tls.Dialer{Config: early.ClientTLS(pki.RoleEdge)}).DialContext(c.ctx(), "tcp", c.Gateways()[0])
		if err == nil {
			_, answer = conn.Read(make([]byte, 1))
			_ = conn.Close()
		}
		return err
	}
	if c.eventually("the edge listens", connect); strings.Contains(fmt.Sprint(answer), "certificate") {
		t.Errorf("by its own clock the edge says: %v", answer)
	}
	c.must(c.EachReplica((*local.Replica).Start))
	c.eventually("the edge rejects the certificate", func() error {
		err := connect()
		return errors.Join(err, mentions(fmt.Sprint(answer), listOf("expired certificate")))
	})
}
