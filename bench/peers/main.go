// Command peers runs one write workload against five-process clusters of
// Harrowgate and of other replicated systems, on loopback. See README.md.
package main

import (
	"log"
	"os"
	"time"
)

// A peer is a system under test.
type peer interface {
	// start launches the five servers and returns once they accept writes.
	start(c *cluster) error
	// leader returns the index of the server that leads.
	leader() (int, error)
	// prepare connects the clients to the given servers, untimed, and
	// returns the function that runs the load.
	prepare(w workload, servers []int) (func() (result, error), error)
	// stored asks a live server how many writes the system holds.
	stored(server int) (int64, error)
}

var peers = map[string]peer{
	"harrowgate":             harrowgate,
	"harrowgate-https":       httpsPeer{harrowgate},
	"harrowgate-qos1":        mqttPeer{harrowgate, publishing{qos: 1}},
	"harrowgate-qos1-will":   mqttPeer{harrowgate, publishing{qos: 1, will: true}},
	"harrowgate-qos1-retain": mqttPeer{harrowgate, publishing{qos: 1, retain: true}},
	"harrowgate-qos2":        mqttPeer{harrowgate, publishing{qos: 2}},
	"rabbitmq":               &rabbitPeer{queues: 1},
	"rabbitmq10":             &rabbitPeer{queues: 10},
	"nats-always":            &natsPeer{streams: 1, syncAlways: true},
	"nats-default":           &natsPeer{streams: 1},
	"nats8-always":           &natsPeer{streams: 8, syncAlways: true},
	"nats8-default":          &natsPeer{streams: 8},
	"dragonboat-session":     &dragonboatPeer{sessions: true},
	"dragonboat-noop":        &dragonboatPeer{},
	"dragonboat-session-tls": &dragonboatPeer{sessions: true, tls: true},
	"dragonboat-noop-tls":    &dragonboatPeer{tls: true},
	"etcd":                   &etcdPeer{},
}

// A record is one run, written as one line of JSON.
type record struct {
	Peer, Workload string
	result
	Stored        int64
	ServerCPUPerM float64 // CPU seconds per million acknowledged writes, all servers
	ClientCPUPerM float64
	PeakRSSMiB    int64              // of the largest server
	Notes         map[string]float64 `json:",omitempty"` // what only this peer or workload measures
}

func main() {
	commands := map[string]func([]string) error{
		"run": run, "churn": churn, "disk": disk, "report": report, "crowd": crowd, "generate-crowd": generateCrowd,
		"serve-nats": serveNATS, "serve-dragonboat": serveDragonboat, "serve-etcd": serveEtcd,
	}
	if len(os.Args) < 2 || commands[os.Args[1]] == nil {
		log.Fatal("usage: peers run -peer P -workload W | peers churn | peers crowd | peers disk | peers report <results.jsonl")
	}
	if err := commands[os.Args[1]](os.Args[2:]); err != nil {
		log.Fatal(err)
	}
}

// eventually retries f until it succeeds, for at most 30 seconds.
func eventually(f func() error) error {
	deadline := time.Now().Add(30 * time.Second)
	for {
		err := f()
		if err == nil || time.Now().After(deadline) {
			return err
		}
		time.Sleep(50 * time.Millisecond)
	}
}
