package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strconv"
	"time"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/pki"
)

// A crowdRecord is one run of crowd, written as one line of JSON.
type crowdRecord struct {
	Door          string
	Connections   int
	PerSec        float64
	P50, P99      float64 // ms, of the worst generator
	Acked, Stored int64
	Unanswered    int64
	IdleKiB       float64 // of the edges' resident memory, for each connection before the load
	EdgeCores     float64 // during the load
}

// crowd keeps very many gateways connected to one door, each writing every 2 s. One process
// may not be allowed so many files, so each edge has a generator of its own.
func crowd(args []string) error {
	fs := flag.NewFlagSet("crowd", flag.ExitOnError)
	door := fs.String("door", "mqtt", "mqtt, at QoS 1, or tls")
	conns := fs.Int("connections", 100_000, "in all")
	window := fs.Duration("window", 20*time.Second, "measured time, after the warm-up")
	harrowgate.flags(fs)
	if err := fs.Parse(append([]string{"-edges", "8", "-read-back=false"}, args...)); err != nil {
		return err
	}
	c, err := newCluster(nil, false)
	if err != nil {
		return err
	}
	defer c.close()
	if err := harrowgate.start(c); err != nil {
		return fmt.Errorf("start: %w", err)
	}
	rec := crowdRecord{Door: *door, Connections: *conns / harrowgate.edges * harrowgate.edges}
	empty := edgeUsage()
	generators := make([]*crowdGenerator, harrowgate.edges)
	for i := range generators {
		generators[i], err = startGenerator(c, *door, strconv.Itoa(i), strconv.Itoa(*conns/harrowgate.edges), window.String())
		if err != nil {
			return err
		}
	}
	for _, g := range generators {
		if !g.out.Scan() {
			return errors.New("a generator could not connect its gateways")
		}
	}
	time.Sleep(5 * time.Second)
	idle, began := edgeUsage(), time.Now()
	rec.IdleKiB = float64(idle.Memory-empty.Memory) / 1024 / float64(rec.Connections)
	for _, g := range generators {
		_ = g.start.Close() // which is its signal
	}
	for _, g := range generators {
		var r result
		g.out.Scan()
		if json.Unmarshal(g.out.Bytes(), &r) != nil {
			return errors.New("a generator gave no result")
		}
		rec.PerSec, rec.Acked, rec.Unanswered = rec.PerSec+r.PerSec, rec.Acked+r.Acked, rec.Unanswered+r.InDoubt+r.Unsent
		rec.P50, rec.P99 = max(rec.P50, r.P50), max(rec.P99, r.P99)
	}
	rec.EdgeCores = (edgeUsage().CPU - idle.CPU).Seconds() / time.Since(began).Seconds()
	if rec.Stored, err = harrowgate.stored(0); err != nil {
		return err
	}
	return json.NewEncoder(os.Stdout).Encode(rec)
}

func edgeUsage() (sum local.Usage) {
	for _, edge := range harrowgate.cluster.Edges {
		usage := edge.Usage()
		sum.CPU, sum.Memory = sum.CPU+usage.CPU, sum.Memory+usage.Memory
	}
	return sum
}

type crowdGenerator struct {
	start io.Closer
	out   *bufio.Scanner
}

func startGenerator(c *cluster, args ...string) (*crowdGenerator, error) {
	self, err := os.Executable()
	cmd := exec.Command(self, append([]string{"generate-crowd", harrowgate.cluster.Dir}, args...)...)
	cmd.Stderr = os.Stderr
	in, inErr := cmd.StdinPipe()
	out, outErr := cmd.StdoutPipe()
	if err := errors.Join(err, inErr, outErr); err != nil {
		return nil, err
	}
	return &crowdGenerator{in, bufio.NewScanner(out)}, c.run(nil, cmd)
}

// generateCrowd takes the cluster's folder, the door, the edge, the connections and the window.
// It prints a line once they are connected, and its result. It never hangs up, which would load the others' edges.
func generateCrowd(args []string) error {
	folder, err := config.LoadCluster(args[0])
	edge, edgeErr := strconv.Atoi(args[2])
	conns, connsErr := strconv.Atoi(args[3])
	window, windowErr := time.ParseDuration(args[4])
	authority, authorityErr := folder.Authority()
	if err := errors.Join(err, edgeErr, connsErr, windowErr, authorityErr); err != nil {
		return err
	}
	w := workload{Conns: conns, Depth: 1, Rate: conns / 2, Window: window, Payload: 256, ClientRetries: true}
	load, err := remoteLoad(w, func(conn int) (writer, error) {
		credential, err := authority.Issue(pki.Identity{Name: fmt.Sprint("gateway-", edge, "-", conn), Role: pki.RoleGateway})
		topic := "bench/" + strconv.Itoa(conn%1024)
		switch {
		case err != nil:
			return nil, err
		case args[1] == "mqtt":
			return dialMQTTGateway(folder.MQTTAddresses()[edge], credential, topic, publishing{qos: 1}, w.Depth)
		}
		return dialTLSGateway(folder.BinaryAddresses()[edge], credential, topic)
	})
	if err != nil {
		return err
	}
	fmt.Println("connected")
	_, _ = io.Copy(io.Discard, os.Stdin)
	r, _ := load()
	err = json.NewEncoder(os.Stdout).Encode(r)
	time.Sleep(stepTimeout)
	return err
}

func dialTLSGateway(edge string, issued *pki.Credential, topic string) (writer, error) {
	credential, err := client.ParseCredential(issued.PEM())
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(context.Background(), stepTimeout)
	defer cancel()
	c, err := client.Dial(ctx, client.Config{Edges: []string{edge}, Credential: credential, Transport: &client.TLSTransport{Config: issued.ClientTLS(pki.RoleEdge)}})
	return func(ctx context.Context, _ uint64, payload []byte) error {
		_, err := c.Publish(ctx, topic, payload)
		return err
	}, err
}
