package test

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/local/localtest"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
)

// positionCall makes one call about a position, and returns its code, or 0 if it timed out.
func (c *cluster) positionCall(ctx context.Context, who *pki.Credential, edge int, method, path string) int {
	c.t.Helper()
	request, err := http.NewRequestWithContext(ctx, method, c.HTTP()[edge]+"/v1/positions/"+path, http.NoBody)
	c.must(err)
	response, err := (&http.Transport{TLSClientConfig: who.ClientTLS(pki.RoleEdge), DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	return response.StatusCode
}

func (c *cluster) positionSucceeds(who *pki.Credential, edge int, method, path string) {
	c.t.Helper()
	c.eventually(method+" "+path+" succeeds", func() error {
		if code := c.positionCall(c.ctx(), who, edge, method, path); code != http.StatusOK {
			return fmt.Errorf("it gave %d", code)
		}
		return nil
	})
}

// severable restarts edge 0, and returns the ways to cut it off from every replica
// and to heal that. Healing waits until all that it held has been through the log.
func (c *cluster) severable() (cut, heal func()) {
	var way atomic.Pointer[context.Context]
	ctx, cancel := context.WithCancel(c.t.Context())
	way.Store(&ctx)
	c.reroute(func() context.Context { return *way.Load() }, -1)
	return cancel, func() {
		way.Store(new(c.t.Context()))
		c.ready()
		c.gatewayWith(c.issue("after-the-cut", pki.RoleGateway), 0).register(1).write(1, "", wire.Applied)
	}
}

func TestLatePositionCommandsChangeNothing(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 2})
	cut, heal := c.severable()
	reader := c.issue("reader", pki.RoleConsumer)
	written := c.gateway("meter").register(1).write(1, "unread", wire.Applied)
	c.positionSucceeds(reader, 1, http.MethodPost, "deleted")
	c.positionSucceeds(reader, 1, http.MethodPost, "advanced")

	cut()
	for _, late := range [][2]string{
		{http.MethodDelete, "deleted"}, {http.MethodPut, fmt.Sprint("advanced?commit=", written.Commit)}, {http.MethodPost, "abandoned"},
	} {
		ctx, cancel := context.WithTimeout(c.ctx(), time.Second)
		if code := c.positionCall(ctx, reader, 0, late[0], late[1]); code == http.StatusOK {
			t.Fatalf("an edge that is cut off answered %v", late)
		}
		cancel()
	}
	for _, name := range argv("deleted advanced abandoned") {
		c.positionSucceeds(reader, 1, http.MethodDelete, name)
	}
	c.positionSucceeds(reader, 1, http.MethodPost, "deleted")
	c.positionSucceeds(reader, 1, http.MethodPost, "advanced")
	heal()

	consumers, err := c.Admin.Consumers(c.ctx())
	c.must(err)
	var got []string
	for _, p := range consumers {
		got = append(got, fmt.Sprint(p.Name, " ", wire.Commit(p.Position) < written.Commit))
	}
	if want := "advanced true, deleted true"; strings.Join(got, ", ") != want {
		t.Errorf("the positions, and whether each has yet to read the record, are %q; want %q", got, want)
	}
}

// The request is late before its edge reads it, by when that edge is up to date.
func TestRequestsThatLayUnreadSpareALaterPosition(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 2})
	reader := c.issue("reader", pki.RoleConsumer)
	c.positionSucceeds(reader, 1, http.MethodPost, "billing")
	address := strings.TrimPrefix(c.HTTP()[0], "https://")
	conn, err := tls.Dial("tcp", address, reader.ClientTLS(pki.RoleEdge))
	c.must(err)
	defer conn.Close()
	responses := bufio.NewReader(conn)
	call := func(method, path string) int {
		_, err := fmt.Fprintf(conn, "%s /v1/%s HTTP/1.1\r\nHost: %s\r\n\r\n", method, path, address)
		c.must(err)
		response, err := http.ReadResponse(responses, nil)
		c.must(err)
		_, err = io.Copy(io.Discard, response.Body)
		c.must(err, response.Body.Close())
		return response.StatusCode
	}
	call(http.MethodGet, "time")

	c.positionSucceeds(reader, 1, http.MethodDelete, "billing")
	c.positionSucceeds(reader, 1, http.MethodPost, "billing")
	c.gateway("meter").register(1).write(1, "edge 0 has heard of that", wire.Applied)
	code := call(http.MethodDelete, "positions/billing")
	if left, err := c.Admin.Consumers(c.ctx()); code != http.StatusServiceUnavailable || len(left) != 1 {
		t.Errorf("the late delete gave %d, and left %v, %v", code, left, err)
	}
	// A caller that is still there means it.
	if code := call(http.MethodDelete, "positions/billing"); code != http.StatusOK {
		t.Errorf("its repeat gave %d", code)
	}

	c.positionSucceeds(reader, 1, http.MethodPost, "billing")
	written := c.gateway("second").register(1).write(1, "edge 0 has heard of that", wire.Applied)
	if code := call(http.MethodPut, fmt.Sprint("positions/billing?commit=", written.Commit)); code != http.StatusServiceUnavailable {
		t.Errorf("a late raise gave %d", code)
	}
	c.positionSucceeds(reader, 1, http.MethodDelete, "billing")
	c.gateway("third").register(1).write(1, "edge 0 has heard of that", wire.Applied)
	if code := call(http.MethodPost, "positions/billing"); code != http.StatusServiceUnavailable {
		t.Errorf("a late open gave %d", code)
	}
}

func TestRevokedGatewayCannotWriteThroughAnEdgeThatIsCutOff(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 2})
	cut, heal := c.severable()
	g := c.gatewayWith(c.issue("stolen", pki.RoleGateway), 0).register(1)
	g.write(1, "honest", wire.Applied)

	cut()
	c.command(argv("credential revoke stolen"))
	g.send(g.writes(2, "forged"))
	time.Sleep(200 * time.Millisecond) // for the edge to take it
	heal()
	c.expectRecords("stolen", "honest")
}

func TestConnectionsEndWithTheirCertificates(t *testing.T) {
	c := start(t, local.Options{Replicas: 3})
	brief := func(role pki.Role) *pki.Credential {
		credential, err := c.Authority.IssueFor(5*time.Second, pki.Identity{Name: "brief-" + string(role), Role: role})
		c.must(err)
		return credential
	}
	g := c.gatewayWith(brief(pki.RoleGateway), 0)
	operator := admin.NewClient(c.Config, brief(pki.RoleAdmin))
	defer operator.Close()
	reader := brief(pki.RoleConsumer)
	web := &http.Client{Transport: &http.Transport{TLSClientConfig: reader.ClientTLS(pki.RoleEdge)}}
	defer web.CloseIdleConnections()
	read := func() error {
		response, err := web.Get(c.HTTP()[0] + "/v1/records")
		if err != nil {
			return err
		}
		defer response.Body.Close()
		if body, _ := io.ReadAll(response.Body); response.StatusCode != http.StatusOK {
			return errors.New(string(body))
		}
		return nil
	}
	_, err := operator.ReplicaStatus(c.ctx(), 0)
	c.must(err, read())

	var why wire.Error
	c.must(g.receive(localtest.Patience, wire.TypeError, why.Decode))
	if _, err := g.conn.Read(make([]byte, 1)); !strings.Contains(why.Text, "expired") || errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("the gateway was told %+v, and then its connection gave %v", why, err)
	}
	time.Sleep(time.Until(reader.Expires) + 100*time.Millisecond)
	if _, err := operator.ReplicaStatus(c.ctx(), 0); err == nil {
		t.Error("an expired admin certificate still works")
	}
	if read() == nil {
		t.Error("an expired consumer still reads")
	}
}

func TestRevocationDatedInTheFutureIsRefused(t *testing.T) {
	c := start(t, local.Options{Replicas: 3})
	tomorrow := uint64(time.Now().Add(24 * time.Hour).UnixNano())
	_, err := c.Admin.Commit(c.ctx(), admin.Change{Revoke: []admin.Revocation{{Name: "meter", IssuedBefore: tomorrow}, {Name: "replica-1", IssuedBefore: tomorrow}}})
	if !errors.Is(err, admin.ErrInvalid) || !strings.Contains(err.Error(), "clock") {
		t.Errorf("got %v, want a refusal that mentions the clock", err)
	}
	c.gateway("meter").register(1).write(1, "welcome", wire.Applied)
	c.expectRecords("meter", "welcome")
}

func TestOperatorGivesBackPositionsAndTopics(t *testing.T) {
	c := start(t, local.Options{Replicas: 3})
	greedy := c.issue("greedy", pki.RoleConsumer)
	for _, name := range argv("a b c") {
		c.positionSucceeds(greedy, 0, http.MethodPost, name)
	}
	c.positionSucceeds(c.issue("billing", pki.RoleConsumer), 0, http.MethodPost, "billing")
	c.command(argv("consumers delete --all --owner greedy"))
	var left struct{ Consumers []admin.Consumer }
	c.must(json.Unmarshal([]byte(c.command(argv("consumers --json"))), &left))
	if len(left.Consumers) != 1 || left.Consumers[0].Name != "billing" {
		t.Errorf("these are left: %+v", left.Consumers)
	}

	c.gateway("junk").register(1).write(1, "unread", wire.Applied)
	c.gateway("meter").register(1).write(1, "unread", wire.Applied)
	expectRefusal(t, append([]string{localtest.Binary(t)}, argv("topics junk --delete --dir "+c.Dir)...), "retained records", "--discard")
	c.command(argv("topics junk --delete --discard"))
	if out := c.command(argv("topics")); strings.Contains(out, "junk") || !strings.Contains(out, "meter") {
		t.Errorf("the topics are:\n%s", out)
	}
}

// A worker's first frames may lie unread at a frozen edge, until long after its successor has begun.
func TestOpenThatLayUnreadFencesNoLaterWorker(t *testing.T) {
	onOneGroupAndOnThree(t, func(_ *testing.T, c *cluster, groups []int) {
		credential := c.issue("billing", pki.RoleConsumer)
		for _, group := range groups {
			connect := func() *gateway {
				g := &gateway{cluster: c, credential: credential}
				g.connectSpeaking(0, []string{"harrowgate/3"})
				c.t.Cleanup(func() { _ = g.conn.Close() })
				return g
			}
			var straggler *gateway // it has begun to read without this group
			ask := func(g *gateway, op wire.PositionOp, holder uint64) wire.Result {
				if len(groups) > 1 {
					g.send(&wire.Choose{Index: uint8(group), Count: uint8(len(groups))})
				}
				claim := wire.Claim{Share: wire.Share{Count: 2}, Holder: holder}
				g.send(&wire.Position{ID: 1, Op: op, Late: g == straggler, Name: []byte("billing"), Made: wire.MadeWhenever, Claim: claim})
				var answer wire.Positioned
				c.must(g.receive(localtest.Patience, wire.TypePositioned, answer.Decode))
				return answer.Result
			}
			earlier, later := connect(), connect()
			got := []wire.Result{
				ask(later, wire.PositionOpen, 2), ask(earlier, wire.PositionOpen, 1), ask(later, wire.PositionAdvance, 2),
				ask(earlier, wire.PositionOpen, 1), ask(later, wire.PositionAdvance, 2), // a worker that is still there means it
			}
			if want := []wire.Result{wire.OK, wire.RetryLater, wire.OK, wire.OK, wire.Fenced}; !slices.Equal(got, want) {
				c.t.Errorf("group %d answered %v, want %v", group, got, want)
			}

			ask(connect(), wire.PositionOpen, 5)
			straggler = connect()
			if older, newer := ask(straggler, wire.PositionOpen, 4), ask(straggler, wire.PositionOpen, 6); older != wire.Fenced || newer != wire.OK {
				c.t.Errorf("group %d answered the late open of an older worker with %v, and of a newer with %v", group, older, newer)
			}
		}
	})
}

// A heldConn passes on its first write, which is a ClientHello, and keeps the others.
type heldConn struct {
	net.Conn
	began bool
	held  []byte
}

func (h *heldConn) Write(p []byte) (int, error) {
	if h.began {
		h.held = append(h.held, p...)
		return len(p), nil
	}
	h.began = true
	return h.Conn.Write(p)
}

// In TLS 1.3 a caller sends its request with the end of the handshake, and both may lie unread.
func TestDeleteThatLayUnreadWithItsHandshakeSparesALaterPosition(t *testing.T) {
	onOneGroupAndOnThree(t, func(_ *testing.T, c *cluster, groups []int) {
		reader := c.issue("reader", pki.RoleConsumer)
		address := strings.TrimPrefix(c.HTTP()[0], "https://")
		socket, err := net.Dial("tcp", address)
		c.must(err)
		defer socket.Close()
		link := &heldConn{Conn: socket}
		conn := tls.Client(link, reader.ClientTLS(pki.RoleEdge))
		_, err = fmt.Fprintf(conn, "DELETE /v1/positions/billing HTTP/1.1\r\nHost: %s\r\n\r\n", address)
		c.must(err)

		c.positionSucceeds(reader, 0, http.MethodPost, "billing?cursor=0")
		_, err = socket.Write(link.held)
		c.must(err)
		response, err := http.ReadResponse(bufio.NewReader(conn), nil)
		c.must(err)
		c.must(response.Body.Close())
		for _, group := range groups {
			if left := c.positionsIn(group, "billing"); response.StatusCode != http.StatusServiceUnavailable || len(left) != 1 {
				c.t.Errorf("the late delete gave %d, and left %v in group %d", response.StatusCode, left, group)
			}
		}
	})
}
