package main

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"corvale.example/harrowgate/internal/proto/mqtt"
)

// rabbitPeer is five RabbitMQ nodes with the MQTT plugin, from the programs on the PATH. A persistent
// subscriber that has gone away gives each topic a quorum queue on all five.
type rabbitPeer struct {
	queues int
	env    []string
}

const rabbitConfig = `
listeners.tcp = none
mqtt.listeners.tcp.1 = %s
mqtt.tcp_listen_options.backlog = 4096
mqtt.durable_queue_type = quorum
quorum_queue.initial_cluster_size = 5
distribution.listener.interface = 127.0.0.1
cluster_formation.peer_discovery_backend = classic_config
%s
`

func rabbitNode(i int) string { return fmt.Sprintf("peer%d@localhost", i) }

func (p *rabbitPeer) start(c *cluster) error {
	const epmdPort = "24300"
	p.env = []string{"HOME=" + c.dir, "ERL_EPMD_PORT=" + epmdPort, "ERL_EPMD_ADDRESS=127.0.0.1", "LANG=C.UTF-8"}
	epmd := exec.Command("epmd", "-port", epmdPort, "-address", "127.0.0.1")
	if err := errors.Join(os.WriteFile(filepath.Join(c.dir, ".erlang.cookie"), []byte("peers"), 0o400), epmd.Start()); err != nil {
		return err
	}
	c.stop = func() error {
		defer func() { _ = epmd.Wait() }()
		return epmd.Process.Kill()
	}
	var members string
	for i := range replicas {
		members += fmt.Sprintf("cluster_formation.classic_config.nodes.%d = %s\n", i, rabbitNode(i))
	}
	for i := range replicas {
		dir := filepath.Join(c.dir, strconv.Itoa(i))
		cmd := exec.Command("rabbitmq-server")
		cmd.Env = append([]string{
			"RABBITMQ_NODENAME=" + rabbitNode(i), "RABBITMQ_DIST_PORT=" + strings.Split(peerAddr(i), ":")[1], "RABBITMQ_CONFIG_FILE=" + dir + "/rabbitmq.conf",
			"RABBITMQ_MNESIA_BASE=" + dir, "RABBITMQ_LOG_BASE=" + dir, "RABBITMQ_ENABLED_PLUGINS_FILE=" + dir + "/plugins",
			"RUNNING_UNDER_SYSTEMD=true", // so that the script becomes the server, and does not start it as a child
		}, p.env...)
		files := map[string]string{"rabbitmq.conf": fmt.Sprintf(rabbitConfig, clientAddr(i), members), "plugins": "[rabbitmq_mqtt].\n"}
		if err := c.run(files, cmd); err != nil {
			return err
		}
	}
	err := eventually(func() error {
		_, err := p.control(0, "await_online_nodes", strconv.Itoa(replicas))
		return err
	})
	for i := 0; i < max(p.queues, replicas) && err == nil; i++ {
		err = eventually(func() error { return p.greet(i) })
	}
	return err
}

// greet waits for a node, and makes a topic's queue with that node as its leader.
func (p *rabbitPeer) greet(i int) error {
	conn, err := dialPlainMQTT(clientAddr(i % replicas))
	if err != nil {
		return err
	}
	defer func() { _ = conn.Close() }()
	_, err = conn.Ask(conn.Connect("reader-"+strconv.Itoa(i), true, 0), mqtt.ConnAck)
	if err == nil && i < p.queues {
		_, err = conn.Ask(conn.Subscribe(1, 1, "bench/"+strconv.Itoa(i)), mqtt.SubAck)
	}
	return err
}

func (p *rabbitPeer) control(node int, args ...string) (string, error) {
	cmd := exec.Command("rabbitmqctl", append([]string{"--silent", "-n", rabbitNode(node)}, args...)...)
	cmd.Env = append(os.Environ(), p.env...)
	out, err := cmd.CombinedOutput()
	if err != nil {
		err = fmt.Errorf("rabbitmqctl %s: %w: %s", args[0], err, out)
	}
	return string(out), err
}

func (p *rabbitPeer) leader() (int, error) { return 0, nil }

// prepare connects each client to its queue's leader. Its session is not persistent, which spares the broker some work.
func (p *rabbitPeer) prepare(w workload, _ []int) (func() (result, error), error) {
	if w.Event != noEvent {
		return nil, errors.New("RabbitMQ runs only workloads without an event")
	}
	return remoteLoad(w, func(conn int) (writer, error) {
		queue := conn % p.queues
		stream, err := dialPlainMQTT(clientAddr(queue % replicas))
		if err != nil {
			return nil, err
		}
		return startPublisher(stream, "gateway-"+strconv.Itoa(conn), false, "bench/"+strconv.Itoa(queue), publishing{qos: 1}, w.Depth)
	})
}

// stored also requires that every queue is a quorum queue on all the nodes.
func (p *rabbitPeer) stored(server int) (n int64, err error) {
	time.Sleep(11 * time.Second) // the counts are published only every 5 s
	out, err := p.control(server, "list_queues", "messages", "type", "members")
	for line := range strings.Lines(out) {
		count, rest, _ := strings.Cut(line, "\t")
		messages, bad := strconv.ParseInt(count, 10, 64)
		if bad != nil || !strings.HasPrefix(rest, "quorum") || strings.Count(rest, "@") != replicas {
			return 0, errors.Join(err, fmt.Errorf("a queue is described as %q", line))
		}
		n += messages
	}
	return n, err
}
