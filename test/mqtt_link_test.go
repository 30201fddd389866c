package test

import (
	"bufio"
	"crypto/tls"
	"io"
	"net"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"

	"corvale.example/harrowgate/internal/edge/mqttconn"
	"corvale.example/harrowgate/internal/proto/mqtt"
	"corvale.example/harrowgate/internal/proto/pki"
)

// An mqttLink takes a stock client's connections without TLS, and passes them to the first edge with a credential. It can hold back one type of packet.
type mqttLink struct {
	c     *cluster
	port  string
	holds atomic.Uint32 // an mqtt.Type, or 0
	held  chan func()   // each passes on a packet that was held back

	mu    sync.Mutex
	conns []net.Conn
}

func (c *cluster) newMQTTLink(credential *pki.Credential) *mqttLink {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	c.must(err)
	_, port, _ := net.SplitHostPort(listener.Addr().String())
	l := &mqttLink{c: c, port: port, held: make(chan func(), 1024)}
	c.t.Cleanup(func() { _ = listener.Close(); l.cut() })
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			far, err := tls.Dial("tcp", c.Config.MQTTAddresses()[0], credential.ClientTLS(pki.RoleEdge))
			if err != nil {
				_ = near.Close()
				continue
			}
			l.mu.Lock()
			l.conns = append(l.conns, near, far)
			l.mu.Unlock()
			go l.carry(near, far)
			go l.carry(far, near)
		}
	}()
	return l
}

func (l *mqttLink) carry(from io.Reader, to io.WriteCloser) {
	defer to.Close()
	packets := bufio.NewScanner(from)
	packets.Buffer(nil, mqttconn.MaxPacket)
	packets.Split(func(data []byte, _ bool) (int, []byte, error) {
		if size, _ := mqtt.Size(data, mqttconn.MaxPacket); 0 < size && size <= len(data) {
			return size, data[:size], nil
		}
		return 0, nil, nil
	})
	for packets.Scan() {
		packet := slices.Clone(packets.Bytes())
		pass := func() { _, _ = to.Write(packet) } // the other direction notices a failure
		if uint32(packet[0]>>4) == l.holds.Load() {
			l.held <- pass
		} else {
			pass()
		}
	}
}

// hold runs something, and waits until so many packets of a type have been held back. It returns what passes them on.
func (l *mqttLink) hold(t mqtt.Type, count int, cause func()) (pass func()) {
	l.c.t.Helper()
	l.holds.Store(uint32(t))
	defer l.holds.Store(0)
	cause()
	var held []func()
	for timeout := l.c.ctx().Done(); len(held) < count; {
		select {
		case packet := <-l.held:
			held = append(held, packet)
		case <-timeout:
			l.c.t.Fatalf("%d packets of type %d came, and not %d", len(held), t, count)
		}
	}
	return func() {
		for _, pass := range held {
			pass()
		}
	}
}

func (l *mqttLink) cut() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, conn := range l.conns {
		_ = conn.Close()
	}
	l.conns = nil
}

// subscriber starts mosquitto_sub at QoS 2.
func (l *mqttLink) subscriber(flags string) *stockProgram {
	return l.c.startStock(argv("mosquitto_sub -h 127.0.0.1 -i device -q 2 -p " + l.port + " " + flags)...)
}

// A stockProgram is a running client that prints a line for each message.
type stockProgram struct {
	c       *cluster
	lines   chan string
	process *os.Process
	kill    func()
}

func (c *cluster) startStock(command ...string) *stockProgram {
	if _, err := exec.LookPath(command[0]); err != nil {
		c.t.Skip(command[0], "is not installed; .ci/run installs it")
	}
	cmd := exec.Command("stdbuf", append([]string{"-oL"}, command...)...)
	out, err := cmd.StdoutPipe()
	c.must(err, cmd.Start())
	p := &stockProgram{c, make(chan string, 4096), cmd.Process, sync.OnceFunc(func() { _, _ = cmd.Process.Kill(), cmd.Wait() })}
	c.t.Cleanup(p.kill)
	go func() {
		defer close(p.lines)
		for lines := bufio.NewScanner(out); lines.Scan(); {
			p.lines <- lines.Text()
		}
	}()
	return p
}

func (p *stockProgram) next() string {
	p.c.t.Helper()
	select {
	case line, running := <-p.lines:
		if running {
			return line
		}
		p.c.t.Fatal("the client has exited")
	case <-p.c.ctx().Done():
		p.c.t.Fatal("the client has printed no more")
	}
	return ""
}

func (p *stockProgram) expect(lines ...string) {
	p.c.t.Helper()
	for _, want := range lines {
		if got := p.next(); got != want {
			p.c.t.Fatalf("the program got %q in place of %q", got, want)
		}
	}
}

// numerals returns so many numbers from one on.
func numerals(first, count int) (list []string) {
	for i := range count {
		list = append(list, strconv.Itoa(first+i))
	}
	return list
}
