package kafkadoor

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/zeebo/xxh3"

	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/edge/accept"
	"corvale.example/harrowgate/internal/edge/groups"
	"corvale.example/harrowgate/internal/edge/hub"
	"corvale.example/harrowgate/internal/edge/kafkagroups"
	"corvale.example/harrowgate/internal/edge/refusals"
	"corvale.example/harrowgate/internal/edge/upload"
	"corvale.example/harrowgate/internal/proto/kafka"
	"corvale.example/harrowgate/internal/proto/wire"
)

const (
	// idleLimit closes a connection without requests, as a Kafka broker does by default.
	idleLimit = 10 * time.Minute
	// A client may close a connection that has been idle for clientIdleLimit, and go on reading. The Java client does after 9 minutes.
	clientIdleLimit = 8 * time.Minute
	// transferLimit is how long a request may take to arrive, or a response to leave.
	transferLimit = time.Minute
	// gatewayBytes is all that a gateway may send on a connection. It is enough to learn that it has no right here.
	gatewayBytes = 64 << 10
)

var terms = &edge.Terms{Door: refusals.Kafka, GatewayConns: 4, OtherConns: 2048, RefusesExcess: true}

var errCutOff = errors.New("this edge hears from no primary in cluster format 5 or later")

// A conn is one client's connection. It answers one request at a time, as a Kafka broker does.
type conn struct {
	door     *Door
	identity edge.Identity
	host     string
	java     bool // the client has said that it is Apache's
	sarama   bool // or that it is Sarama
	goTLS    bool // see accept.Socket.GoHello
	end      context.CancelCauseFunc
	refresh  func() // waits for a new catalog, once in each request
	client   uint64 // of the present request: see wire.KafkaRequest.Client
	clientID string // that request's
	id       uint64 // its whole hash
	askedAt  time.Time
	visited  []kafkagroups.Key
	upload   *upload.Upload // of the present request, if that is large
	// negotiated says that it has asked for the versions here, and has not said that it is kafka-python.
	negotiated bool
	// ofDoor says that there is no client. The door itself asks, about the credential's positions.
	ofDoor bool

	mu      sync.Mutex
	entered map[*hub.Hub]*edge.Conn
	// splicing has the goroutines that make streams' answers, which may enter further groups.
	splicing sync.WaitGroup

	streams map[partition]*stream
	wake    chan struct{} // a stream has an answer
	fetches int           // so far
	nudges  uint64        // of the door's, those that the client has had
	// astray has the partitions in which a consumer group's reader asks for a lost history, and since when.
	astray map[partition]time.Time
	// noticed has the partitions in which it has had kafka.LossNotice, and where it stood.
	noticed map[partition]wire.Commit
	// earliest has the offsets that lowerForKafkaGo has replaced.
	earliest map[partition]int64
}

// Close implements edge.Closer.
func (c *conn) Close(reason *wire.Error) { c.end(reason) }

func (d *Door) serve(ctx context.Context, secure *tls.Conn, socket *accept.Socket) {
	d.connections.Add(1)
	defer d.connections.Add(-1)
	ctx, end := context.WithCancelCause(ctx)
	context.AfterFunc(ctx, func() { _ = socket.Close() })
	identity, err := hub.Identify(secure)
	c := &conn{door: d, identity: identity, end: end, entered: map[*hub.Hub]*edge.Conn{}, streams: map[partition]*stream{}, wake: make(chan struct{}, 1)}
	c.nudges, c.astray, c.noticed = d.nudges.Load(), map[partition]time.Time{}, map[partition]wire.Commit{}
	c.earliest, c.goTLS = map[partition]int64{}, socket.GoHello
	c.host, _, _ = net.SplitHostPort(socket.RemoteAddr().String())
	if err == nil {
		_, err = c.enter(d.groups.Now().Home(&identity))
	}
	if err == nil {
		socket.Charge(identity.Name, func() { end(net.ErrClosed); _ = socket.Close() })
		err = c.run(ctx, secure)
		c.endVisits(ctx, errors.Is(err, io.EOF) && time.Since(c.askedAt) < clientIdleLimit)
	}
	end(err)
	var network net.Error
	var why string
	if err = context.Cause(ctx); !errors.Is(err, io.EOF) && !errors.Is(err, context.Canceled) && !errors.As(err, &network) {
		c.warn("closed a Kafka connection", "reason", err)
		why = fmt.Sprint(err)
	}
	for _, s := range c.streams {
		s.close()
	}
	c.splicing.Wait()
	for h, entered := range c.entered {
		h.Core.ClosedFor(h.Lock(), entered, why)
		h.Unlock()
	}
}

func (c *conn) warn(message string, args ...any) {
	c.door.groups.Now().Set[0].Hub.Sparse.Warn(message, append([]any{"credential", c.identity.Name}, args...)...)
}

// refused notes a refusal for the operator.
func (c *conn) refused(topic, reason string) {
	c.door.groups.Now().Set[0].Hub.Refusals.Note(c.identity.Name, c.identity.From, refusals.Refusal{Door: refusals.Kafka, Topic: topic, Reason: reason})
}

// enter must succeed before a group is used, so that a revocation there ends the connection.
func (c *conn) enter(index int) (groups.Group, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	g := c.door.groups.Now().Set[index]
	if c.ofDoor || c.entered[g.Hub] != nil {
		return g, nil
	}
	entered, refusal := g.Hub.Core.Open(g.Hub.Lock(), c.identity, terms, c)
	g.Hub.Unlock()
	if refusal != nil {
		return g, refusal
	}
	c.entered[g.Hub] = entered
	return g, nil
}

func (c *conn) run(ctx context.Context, secure *tls.Conn) error {
	in := bufio.NewReaderSize(secure, 512)
	if c.identity.Role == edge.Gateway {
		in.Reset(io.LimitReader(secure, gatewayBytes))
	}
	if c.door.latest.Load().heard.IsZero() { // the edge may just have started
		c.door.refresh(ctx)
	}
	var watching sync.WaitGroup
	for {
		_ = secure.SetDeadline(time.Now().Add(idleLimit))
		watching.Wait()
		if _, err := in.Peek(1); err != nil {
			return err
		}
		_ = secure.SetDeadline(time.Now().Add(transferLimit))
		r, err := kafka.ReadRequest(in, c.gather)
		send := func(m kmsg.Response) error {
			m.SetVersion(r.GetVersion())
			return c.send(secure, r.Correlation, m)
		}
		switch {
		case errors.Is(err, kafka.ErrVersion) && r.Request != nil:
			err = send(&kmsg.ApiVersionsResponse{ErrorCode: kafka.UnsupportedVersion, ApiKeys: kafka.Versions})
		case err != nil:
		case c.door.latest.Load().cutOff():
			err = errCutOff
		default:
			c.client, c.clientID, c.id, c.askedAt = kafka.ClientHash(r.ClientID), r.ClientID, xxh3.HashString(r.ClientID), time.Now()
			c.refresh = sync.OnceFunc(func() { c.door.refresh(ctx) })
			if r.Key() == kmsg.JoinGroup.Int16() { // its wait must end if the client goes away
				_ = secure.SetReadDeadline(time.Time{})
				watching.Go(func() {
					if _, err := in.Peek(1); err != nil {
						c.end(err)
					}
				})
			}
			err = c.answer(ctx, r, send)
		}
		if c.endUpload(); err != nil {
			return err
		}
	}
}

// gather reads a request's body. A large one counts among the edge's uploads until endUpload, since its answer may take a minute.
func (c *conn) gather(body io.Reader, size int) ([]byte, error) {
	if size <= upload.Small {
		return io.ReadAll(body)
	}
	large, refusal := c.door.groups.Now().Set[0].Hub.Uploads.Begin(c.identity.Name, c.identity.Priority, size, c.Close)
	if refusal != nil {
		return nil, refusal
	}
	c.upload = large
	if _, err := io.CopyBuffer(large, body, make([]byte, upload.Small)); err != nil {
		return nil, err
	}
	data, err := large.Complete()
	return slices.Clone(data), err // a member's subscription outlasts the upload
}

func (c *conn) endUpload() {
	if c.upload != nil {
		c.upload.End()
		c.upload = nil
	}
}

func (c *conn) send(secure *tls.Conn, correlation uint32, m kmsg.Response) error {
	frame := c.door.frames.Get()
	defer c.door.frames.Put(frame)
	*frame = kafka.AppendResponse(*frame, correlation, m)
	_ = secure.SetDeadline(time.Now().Add(transferLimit))
	_, err := secure.Write(*frame)
	return err
}

func (c *conn) answer(ctx context.Context, r kafka.Request, send func(kmsg.Response) error) error {
	switch m := r.Request.(type) {
	case *kmsg.FetchRequest:
		f := c.newFetch(m)
		defer f.free()
		return send(f.run(ctx))
	case *kmsg.ListOffsetsRequest:
		return send(c.listOffsets(ctx, m))
	case *kmsg.MetadataRequest:
		return send(c.metadata(m))
	case *kmsg.OffsetCommitRequest:
		return send(c.commit(ctx, m))
	case *kmsg.OffsetFetchRequest:
		return send(c.committed(ctx, m))
	case *kmsg.ProduceRequest:
		if m.Acks == 0 { // it takes no response
			return errReadOnly
		}
		return send(c.refuseProduce(m))
	case *kmsg.ApiVersionsRequest:
		return send(c.apiVersions(m))
	}
	return send(c.membership(ctx, r))
}

var errReadOnly = errors.New("this is Harrowgate, which Kafka clients can only read; gateways write by its own protocol, HTTPS or MQTT")

func (c *conn) refuseProduce(m *kmsg.ProduceRequest) *kmsg.ProduceResponse {
	r := new(kmsg.ProduceResponse)
	for _, t := range m.Topics {
		c.refused(t.Topic, errReadOnly.Error())
		topic := kmsg.ProduceResponseTopic{Topic: t.Topic}
		for _, p := range t.Partitions {
			refusal := kmsg.NewProduceResponseTopicPartition()
			refusal.Partition, refusal.BaseOffset, refusal.ErrorCode, refusal.ErrorMessage = p.Partition, -1, kafka.TopicAuthorizationFailed, new(errReadOnly.Error())
			topic.Partitions = append(topic.Partitions, refusal)
		}
		r.Topics = append(r.Topics, topic)
	}
	return r
}
