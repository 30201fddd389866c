package replicaserver

import (
	"maps"
	"sync"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/directory"
)

// kafkaDoorSilence is how long a door is listed after its last hello.
const kafkaDoorSilence = time.Second

// kafkaDoors are the edges' Kafka doors that this replica has lately heard from.
// No promise rests on the list: it only tells Kafka clients where to connect.
type kafkaDoors struct {
	mu     sync.Mutex
	byEdge map[int32]heardDoor
}

type heardDoor struct {
	wire.KafkaDoor
	at time.Time
}

// hear notes a door's hello, and returns all that are open.
func (k *kafkaDoors) hear(door wire.KafkaDoor) (open []wire.KafkaDoor) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.byEdge == nil {
		k.byEdge = map[int32]heardDoor{}
	}
	maps.DeleteFunc(k.byEdge, func(edge int32, d heardDoor) bool { return edge == door.Edge || time.Since(d.at) > kafkaDoorSilence })
	if len(k.byEdge) < wire.MaxKafkaDoors {
		k.byEdge[door.Edge] = heardDoor{door, time.Now()}
	}
	for _, d := range k.byEdge {
		open = append(open, d.KafkaDoor)
	}
	return open
}

func (s *server) answerKafkaHello(out *sendQueue, frame wire.Frame) error {
	var hello wire.KafkaHello
	if err := hello.Decode(frame.Body()); err != nil {
		return err
	}
	var facts directory.Directory
	var primary bool
	s.enter(func() { facts, primary = s.node.PrimaryDirectory() })
	catalog := wire.KafkaCatalog{Sum: facts.Sum(), Same: facts.Sum() == hello.Sum, Doors: s.kafkaDoors.hear(hello.Door)}
	if !primary {
		return nil
	}
	if !catalog.Same {
		catalog.Topics = directory.KafkaTopics(facts.Facts())
	}
	answer := catalog.Append(nil)
	s.enter(func() { s.post(out, answer) })
	return nil
}
