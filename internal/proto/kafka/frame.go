// Package kafka is the part of Kafka's protocol that an edge speaks: frames, versions, error codes and record
// batches. Package kmsg, which is generated from the protocol's definition, reads and writes the messages.
package kafka

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/twmb/franz-go/pkg/kmsg"

	"corvale.example/harrowgate/internal/proto/wire"
)

// MaxRequest bounds a request's bytes. A producer's default limit fits, so that it gets an answer.
const MaxRequest = 1<<20 + 64<<10

var be = binary.BigEndian

func versions(key kmsg.Key, least, most int16) kmsg.ApiVersionsResponseApiKey {
	return kmsg.ApiVersionsResponseApiKey{ApiKey: key.Int16(), MinVersion: least, MaxVersion: most}
}

// Versions are the requests that an edge answers. Each comment says what keeps the next version out.
var Versions = []kmsg.ApiVersionsResponseApiKey{
	versions(kmsg.Produce, 3, 8),         // it is only refused; librdkafka reads record batches only from a broker that lists it
	versions(kmsg.Fetch, 4, 11),          // diverging leader epochs; below 4, the old record formats
	versions(kmsg.ListOffsets, 1, 6),     // the record with the highest time; below 1, lists of segments
	versions(kmsg.Metadata, 0, 7),        // authorized operations
	versions(kmsg.OffsetCommit, 1, 6),    // static members; below 1, ZooKeeper
	versions(kmsg.OffsetFetch, 1, 7),     // several groups in one request; below 1, ZooKeeper
	versions(kmsg.FindCoordinator, 0, 3), // several groups in one request
	versions(kmsg.JoinGroup, 0, 3),       // joining in two steps
	versions(kmsg.Heartbeat, 0, 2),       // static members
	versions(kmsg.LeaveGroup, 0, 2),      // static members
	versions(kmsg.SyncGroup, 0, 2),       // static members
	versions(kmsg.DescribeGroups, 0, 2),  // authorized operations
	versions(kmsg.ListGroups, 0, 3),      // filters
	versions(kmsg.ApiVersions, 0, 3),
}

// served adds the versions that aiokafka sends whatever a broker lists. They are not listed, since they could name a static member.
var served = append(slices.Clip(Versions), versions(kmsg.JoinGroup, 5, 5), versions(kmsg.SyncGroup, 3, 3))

// ErrVersion is the cause of the error for a request that an edge does not serve.
var ErrVersion = errors.New("this edge does not serve that Kafka request")

// A Request is one from a client.
type Request struct {
	kmsg.Request
	Correlation uint32
	ClientID    string
}

// A Gatherer reads a request's body, which should have so many bytes. The request keeps the result.
type Gatherer func(body io.Reader, size int) ([]byte, error)

// ReadRequest reads one. With ErrVersion, the Correlation is set,
// and so is the Request if it was one for the versions.
//
//	| length 4 | key 2 | version 2 | correlation 4 | client id's length 2, or -1 | client id | tags, in a flexible version | body |
func ReadRequest(from io.Reader, gather Gatherer) (r Request, err error) {
	var length [4]byte
	if _, err := io.ReadFull(from, length[:]); err != nil {
		return r, err
	}
	size := int(be.Uint32(length[:]))
	if size < 10 || size > MaxRequest {
		return r, fmt.Errorf("a Kafka request has 10 to %d bytes, not %d", MaxRequest, size)
	}
	frame, err := gather(io.LimitReader(from, int64(size)), size)
	if err == nil && len(frame) < size {
		err = io.ErrUnexpectedEOF
	}
	if err != nil {
		return r, err
	}
	key, version, idLength := int16(be.Uint16(frame)), int16(be.Uint16(frame[2:])), max(0, int(int16(be.Uint16(frame[8:]))))
	r.Correlation, frame = be.Uint32(frame[4:]), frame[10:]
	if !slices.ContainsFunc(served, func(v kmsg.ApiVersionsResponseApiKey) bool {
		return v.ApiKey == key && v.MinVersion <= version && version <= v.MaxVersion
	}) {
		if key == kmsg.ApiVersions.Int16() {
			r.Request = kmsg.NewPtrApiVersionsRequest()
		}
		return r, fmt.Errorf("%w: %s (%d) in version %d", ErrVersion, kmsg.NameForKey(key), key, version)
	}
	if idLength > len(frame) {
		return r, errors.New("a Kafka request's client id is cut short")
	}
	body := kmsg.RequestForKey(key)
	r.ClientID, frame = string(frame[:idLength]), frame[idLength:]
	if body.SetVersion(version); body.IsFlexible() {
		frame, err = skipTags(frame)
	}
	if err = errors.Join(err, body.ReadFrom(frame)); err != nil {
		return r, fmt.Errorf("a Kafka %s request is malformed: %w", kmsg.NameForKey(key), err)
	}
	if join, ok := body.(*kmsg.JoinGroupRequest); ok && join.InstanceID != nil {
		return r, fmt.Errorf("%w: JoinGroup with a group.instance.id", ErrVersion)
	}
	r.Request = body
	return r, checkSize(body)
}

// skipTags passes over a header's tagged fields.
//
//	| count | (tag | length | bytes)... |, all numbers being varints
func skipTags(b []byte) ([]byte, error) {
	whole := true
	number := func() uint64 {
		value, size := binary.Uvarint(b)
		b, whole = b[max(0, size):], whole && size > 0
		return value
	}
	for count := number(); count > 0 && whole; count-- {
		_, length := number(), number()
		if whole = whole && length <= uint64(len(b)); whole {
			b = b[length:]
		}
	}
	if !whole {
		return nil, errors.New("its header is cut short")
	}
	return b, nil
}

// AppendResponse appends a response's frame.
//
//	| length 4 | correlation 4 | tags, in a flexible version of any but ApiVersions | body |
func AppendResponse(b []byte, correlation uint32, m kmsg.Response) []byte {
	out := be.AppendUint32(append(b, 0, 0, 0, 0), correlation)
	if m.IsFlexible() && m.Key() != kmsg.ApiVersions.Int16() {
		out = append(out, 0)
	}
	out = m.AppendTo(out)
	be.PutUint32(out[len(b):], uint32(len(out)-len(b)-4))
	return out
}

// MaxItems bounds the topics, partitions and groups that one request names, and so the size of its response.
const MaxItems = 2 * wire.MaxGroups * wire.MaxShares

// checkSize refuses a request that names more than MaxItems.
func checkSize(r kmsg.Request) error {
	items := 0
	switch m := r.(type) {
	case *kmsg.ProduceRequest:
		items = count(m.Topics, func(t kmsg.ProduceRequestTopic) int { return len(t.Partitions) })
	case *kmsg.FetchRequest:
		items = count(m.Topics, func(t kmsg.FetchRequestTopic) int { return len(t.Partitions) })
	case *kmsg.ListOffsetsRequest:
		items = count(m.Topics, func(t kmsg.ListOffsetsRequestTopic) int { return len(t.Partitions) })
	case *kmsg.OffsetCommitRequest:
		items = count(m.Topics, func(t kmsg.OffsetCommitRequestTopic) int { return len(t.Partitions) })
	case *kmsg.OffsetFetchRequest:
		items = count(m.Topics, func(t kmsg.OffsetFetchRequestTopic) int { return len(t.Partitions) })
	case *kmsg.MetadataRequest:
		items = len(m.Topics)
	case *kmsg.DescribeGroupsRequest:
		items = len(m.Groups)
	}
	if items > MaxItems {
		return fmt.Errorf("a Kafka %s request names %d topics, partitions or groups, and the limit is %d", kmsg.NameForKey(r.Key()), items, MaxItems)
	}
	return nil
}

func count[T any](topics []T, partitions func(T) int) (items int) {
	for _, t := range topics {
		items += 1 + partitions(t)
	}
	return items
}
