package test

import (
	"io"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/local"
)

// A slowReader shares a link of 100 kB/s with the others that have its lock.
type slowReader struct {
	io.Reader
	link *sync.Mutex
}

func (r slowReader) Read(b []byte) (int, error) {
	n, err := r.Reader.Read(b[:min(len(b), 5000)])
	r.link.Lock()
	defer r.link.Unlock()
	time.Sleep(time.Duration(n) * 10 * time.Microsecond)
	return n, err
}

// slowLink returns an address that leads to the first edge.
func (c *cluster) slowLink() string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	c.must(err)
	c.t.Cleanup(func() { _ = listener.Close() })
	link := new(sync.Mutex)
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			far, err := net.Dial("tcp", c.Gateways()[0])
			if err != nil {
				_ = near.Close()
				continue
			}
			go func() { _, _ = io.Copy(far, near); _ = far.Close() }()
			go func() { _, _ = io.Copy(near, slowReader{far, link}); _ = near.Close() }()
		}
	}()
	return listener.Addr().String()
}

// Each answer takes longer than the timeout, and the first commit's answer lies behind the second.
func TestReadersGoOnWhileTheirAnswersAreArriving(t *testing.T) {
	for _, reader := range []string{"consume", "sink"} {
		t.Run(reader, func(t *testing.T) {
			c := startCalm(t, local.Options{Replicas: 3, Edges: 1})
			gateway, want := c.client("meter", 1), []string(nil)
			for letter := range byte(10) {
				want = append(want, strings.Repeat(string('a'+letter), 200_000))
				c.must(gateway.PublishAsync(c.ctx(), client.Write{Topic: "t", Payload: []byte(want[letter])}, nil))
			}
			c.must(gateway.Close(c.ctx()))
			flags := argv("--timeout 7s --edges " + c.slowLink())
			if reader == "sink" {
				o := c.backOffice()
				o.command(o.sink(flags...))
				o.expectPayloads(want)
			} else if got := c.service(append(argv("consume --name billing --exec cat"), flags...)); got != strings.Join(want, "\n")+"\n" {
				t.Errorf("it has printed %d bytes", len(got))
			}
			c.expectConsumed("--name billing")
		})
	}
}
