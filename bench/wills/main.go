// Command wills measures what the death of edges does to other writes, if all their MQTT clients have wills.
//
//	go build -o bin/harrowgate ./cmd/harrowgate && go run ./bench/wills -binary bin/harrowgate
//
// It starts three replicas and some edges on this machine, and kills all edges but one while gateways write through that one.
// It prints their waits for every 5 s, and fails unless each will is stored once. Each edge needs an open file for each of its clients.
package main

import (
	"bufio"
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"net"
	"os"
	"os/exec"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/mqttclient"
	"corvale.example/harrowgate/internal/proto/mqtt"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
)

var (
	binary  = flag.String("binary", "bin/harrowgate", "the harrowgate program")
	clients = flag.Int("clients", 200_000, "MQTT clients in all")
	edges   = flag.Int("edges", 11, "edges that die")
	rate    = flag.Int("rate", 2000, "other writes a second")
	holdAt  = flag.String("hold", "", "be the child process that holds the connections to this edge")
)

const (
	writers       = 100
	step          = 5 * time.Second
	before, after = 3 * step, 12 * step // the death
)

func main() {
	flag.Parse()
	run := measure
	if *holdAt != "" {
		run = hold
	}
	if err := run(context.Background()); err != nil {
		log.Fatal(err)
	}
}

// hold connects wire.MaxMQTTClients for each credential on its input. It then closes its output, and waits until it is killed.
func hold(ctx context.Context) error {
	var dialling errgroup.Group
	var sockets sync.Map // without their TLS state, which would take most of the memory
	dialling.SetLimit(8)
	for in := bufio.NewReader(os.Stdin); ; {
		pem, err := in.ReadBytes(0)
		if err != nil {
			break
		}
		credential, err := pki.Parse(pem[:len(pem)-1])
		if err != nil {
			return err
		}
		for i := range wire.MaxMQTTClients {
			dialling.Go(func() (err error) {
				for range 50 {
					var socket net.Conn
					if socket, err = connect(ctx, credential, i); err == nil {
						sockets.Store(socket, true)
						break
					}
					time.Sleep(200 * time.Millisecond)
				}
				return err
			})
		}
	}
	if err := errors.Join(dialling.Wait(), os.Stdout.Close()); err != nil {
		return err
	}
	time.Sleep(time.Hour)
	sockets.Clear()
	return nil
}

func connect(ctx context.Context, credential *pki.Credential, number int) (net.Conn, error) {
	conn, err := mqttclient.Dial(ctx, nil, *holdAt, credential.ClientTLS(pki.RoleEdge), mqtt.V311)
	if err != nil {
		return nil, err
	}
	conn.Will = &mqttclient.Will{Topic: "status/" + credential.Name, Payload: fmt.Sprint(number), Retain: true}
	if _, err = conn.Ask(conn.Connect(fmt.Sprint(number), false, 0), mqtt.ConnAck); err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	return conn.Conn.(interface{ NetConn() net.Conn }).NetConn(), nil
}

func measure(ctx context.Context) (err error) {
	ctx, cancel := context.WithTimeout(ctx, 15*time.Minute)
	defer cancel()
	c, err := local.Start(ctx, local.Options{Binary: *binary, Replicas: 3, Edges: 1 + *edges})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, c.Close()) }()
	var filling errgroup.Group
	for i, address := range c.Config.MQTTAddresses()[1:] {
		holder := exec.CommandContext(ctx, os.Args[0], "-hold", address)
		in, _ := holder.StdinPipe() // these fail only after Start
		out, _ := holder.StdoutPipe()
		if holder.Stderr = os.Stderr; holder.Start() != nil {
			return errors.New("cannot start a child process")
		}
		defer func() { _, _ = holder.Process.Kill(), holder.Wait() }()
		filling.Go(func() error { return fill(c, i, in, out) })
	}
	if err := filling.Wait(); err != nil {
		return err
	}
	if err := write(ctx, c); err != nil {
		return err
	}
	return audit(ctx, c)
}

// fill gives a holder its credentials, and waits until it has connected their clients.
func fill(c *local.Cluster, holder int, in io.WriteCloser, out io.Reader) error {
	for i := holder; i < *clients/wire.MaxMQTTClients; i += *edges {
		credential, err := c.Authority.Issue(pki.Identity{Name: fmt.Sprint("device-", i), Role: pki.RoleGateway})
		if err == nil {
			_, err = fmt.Fprintf(in, "%s\x00", credential.PEM())
		}
		if err != nil {
			return err
		}
	}
	closeErr := in.Close()
	_, err := io.ReadAll(out)
	return errors.Join(closeErr, err)
}

func issue(c *local.Cluster, name string, role pki.Role) (*client.Credential, error) {
	credential, err := c.Authority.Issue(pki.Identity{Name: name, Role: role})
	if err != nil {
		return nil, err
	}
	return client.ParseCredential(credential.PEM())
}

// write kills the edges under a steady load, and prints the times from when each write was due to its acknowledgement.
func write(ctx context.Context, c *local.Cluster) (failure error) {
	gateways := make([]*client.Client, writers)
	for i := range gateways {
		credential, err := issue(c, fmt.Sprint("meter-", i), pki.RoleGateway)
		if err == nil {
			gateways[i], err = client.New(client.Config{Edges: c.Gateways()[:1], Credential: credential})
		}
		if err != nil {
			return err
		}
		defer gateways[i].Kill()
	}
	var mu sync.Mutex
	var pending sync.WaitGroup
	var waits [(before + after) / step][]time.Duration
	began := time.Now()
	fmt.Println("the edges die at", began.Add(before).Format(time.TimeOnly))
	time.AfterFunc(before, func() { _ = local.Each(c.Edges[1:], (*local.Node).Kill) }) // or else the audit fails
	for i, due := 0, time.Duration(0); due < before+after; i, due = i+1, due+time.Second/time.Duration(*rate) {
		time.Sleep(due - time.Since(began))
		pending.Add(1)
		err := gateways[i%writers].PublishAsync(ctx, client.Write{Topic: fmt.Sprint("meters/", i%writers), Payload: make([]byte, 190)}, func(_ client.Result, err error) {
			defer pending.Done()
			mu.Lock()
			defer mu.Unlock()
			waits[due/step], failure = append(waits[due/step], time.Since(began)-due), errors.Join(failure, err)
		})
		if err != nil {
			return err
		}
	}
	pending.Wait()
	for i, list := range waits {
		slices.Sort(list)
		ms := func(at int) float64 { return list[at].Seconds() * 1000 }
		fmt.Printf("from %4v: p50 %6.1f ms, p99 %6.1f ms, longest %6.1f ms\n", time.Duration(i)*step-before, ms(len(list)/2), ms(len(list)*99/100), ms(len(list)-1))
	}
	return failure
}

func audit(ctx context.Context, c *local.Cluster) error {
	credential, err := issue(c, "auditor", pki.RoleConsumer)
	if err != nil {
		return err
	}
	consumer, err := client.NewConsumer(client.ConsumerConfig{Edges: c.Gateways()[:1], Credential: credential, Prefix: "status/"})
	if err != nil {
		return err
	}
	var times []time.Time
	wills := map[string]bool{}
	for batch := (client.Batch{}); !batch.CaughtUp; {
		if batch, err = consumer.Next(ctx); err != nil {
			return err
		}
		for _, r := range batch.Records {
			wills[r.Topic+" "+string(r.Payload)], times = true, append(times, r.Time)
		}
	}
	if want := *clients / wire.MaxMQTTClients * wire.MaxMQTTClients; len(times) != want || len(wills) != want || want == 0 {
		return fmt.Errorf("%d wills are stored, of %d clients, and %d had one", len(times), len(wills), want)
	}
	fmt.Printf("each of %d wills is stored once, from %s to %s\n", len(times), times[0].Format(time.TimeOnly), times[len(times)-1].Format(time.TimeOnly))
	return consumer.Close()
}
