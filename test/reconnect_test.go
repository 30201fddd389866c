package test

import (
	"bufio"
	"context"
	"flag"
	"fmt"
	"io"
	"log"
	"os"
	"os/exec"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/local/localtest"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/pki"
)

var listenerCount = flag.Int("listeners", 15_000, "gateways that listen in BenchmarkListeners and BenchmarkBroadcastByConnections")

// listenersOf, in its environment, makes the test binary the listeners of a cluster's folder.
const listenersOf = "HARROWGATE_TEST_LISTENERS"

func init() {
	if dir := os.Getenv(listenersOf); dir != "" {
		if err := listen(dir, os.Args[1]); err != nil {
			log.Fatal(err)
		}
		os.Exit(0)
	}
}

// listen prints a line each time that all have caught up, until its input ends.
func listen(dir, number string) error {
	count, err := strconv.ParseInt(number, 10, 64)
	if err != nil {
		return err
	}
	cluster, err := config.LoadCluster(dir)
	if err != nil {
		return err
	}
	authority, err := cluster.Authority()
	if err != nil {
		return err
	}
	var caughtUp atomic.Int64
	for i := range count {
		prefix := fmt.Sprint("commands/", i, "/")
		issued, err := authority.Issue(pki.Identity{Name: fmt.Sprint("gw-", i), Role: pki.RoleGateway, Follow: []string{prefix}})
		if err != nil {
			return err
		}
		credential, err := client.ParseCredential(issued.PEM())
		if err != nil {
			return err
		}
		consumer, err := client.NewConsumer(client.ConsumerConfig{
			Edges: cluster.BinaryAddresses(), Credential: credential, Prefix: prefix, Name: "commands", KeepAlive: client.MaxKeepAlive, OnTrouble: func(error) {},
		})
		if err != nil {
			return err
		}
		next := func() {
			for batch := (client.Batch{}); !batch.CaughtUp; {
				var err error
				if batch, err = consumer.Next(context.Background()); err != nil {
					log.Fatal(err)
				}
			}
			if caughtUp.Add(1)%count == 0 {
				fmt.Println()
			}
		}
		go func() {
			for {
				next()
			}
		}()
		for i-caughtUp.Load() > 200 {
			time.Sleep(time.Millisecond)
		}
	}
	_, err = io.Copy(io.Discard, os.Stdin)
	return err
}

// BenchmarkListeners kills an edge that has all the listeners, and later stops them all at once. They
// are niced, since a gateway's processor is not an edge's. Give -benchtime 1x.
func BenchmarkListeners(b *testing.B) {
	c := &cluster{localtest.Start(b, local.Options{Edges: 3}), b}
	c.must(c.Edges[1].Stop(), c.Edges[2].Stop())
	cmd := exec.CommandContext(b.Context(), "nice", "-n", "19", os.Args[0], strconv.Itoa(*listenerCount))
	cmd.Env, cmd.Stderr = append(os.Environ(), listenersOf+"="+c.Dir), os.Stderr
	stop, inErr := cmd.StdinPipe()
	out, outErr := cmd.StdoutPipe()
	c.must(inErr, outErr, cmd.Start())
	lines := bufio.NewReader(out)
	catchUp := func() error { _, err := lines.ReadString('\n'); return err }
	c.must(catchUp())
	c.must(c.Edges[1].Start(), c.Edges[2].Start())
	c.ready()

	step := c.steps(b, c.Gateways()[1:])
	step("idle", func() error { time.Sleep(20 * time.Second); return nil })
	step("their edge dies", func() error { c.must(c.Edges[0].Kill()); return catchUp() })
	step("all stop", func() error {
		c.must(stop.Close(), cmd.Wait())
		time.Sleep(12 * time.Second) // by when the edges have given up their prefixes
		return nil
	})
}
