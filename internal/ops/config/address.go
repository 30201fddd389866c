package config

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"net"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// ReplicaAddresses are one replica's listeners, each as host:port.
type ReplicaAddresses struct {
	Peer    string `toml:"peer" json:"peer"`       // replicas
	Link    string `toml:"link" json:"link"`       // edges
	Admin   string `toml:"admin" json:"admin"`     // operators, over HTTPS
	Metrics string `toml:"metrics" json:"metrics"` // plain HTTP on the node's own host; empty for none
}

// EdgeAddresses are one edge's listeners, each as host:port.
type EdgeAddresses struct {
	// Name is set only in [Cluster.Edges].
	Name string `toml:"name,omitempty" json:"-"`

	Binary  string `toml:"binary" json:"binary"`
	HTTPS   string `toml:"https" json:"https"`
	Metrics string `toml:"metrics" json:"metrics"` // as for a replica
	// MQTT is empty for the default, which [EdgeAddresses.MQTTAddress] gives, or "off".
	MQTT string `toml:"mqtt,omitempty" json:"mqtt,omitempty"`
	// Kafka is the same for [EdgeAddresses.KafkaAddress].
	Kafka string `toml:"kafka,omitempty" json:"kafka,omitempty"`
	// KafkaAdvertised is where Kafka clients are told to find the edge. By default that is its own host, at the port of Kafka.
	KafkaAdvertised string `toml:"kafka_advertised,omitempty" json:"kafka_advertised,omitempty"`
}

// How far above its binary port an edge serves other protocols by default.
const mqttPortOffset, kafkaPortOffset = 2, 4

const off = "off"

// MQTTAddress returns where the edge serves MQTT, or "" if it does not.
func (a EdgeAddresses) MQTTAddress() string { return a.optional(a.MQTT, mqttPortOffset) }

// KafkaAddress returns where the edge serves Kafka clients, or "" if it does not.
func (a EdgeAddresses) KafkaAddress() string { return a.optional(a.Kafka, kafkaPortOffset) }

func (a EdgeAddresses) optional(setting string, portOffset int) string {
	if setting == off {
		return ""
	}
	if setting != "" {
		return setting
	}
	port, _ := strconv.Atoi(portOf(a.Binary))
	next := strconv.Itoa(port + portOffset)
	if port == 0 || port+portOffset > math.MaxUint16 || slices.Contains(collect([]string{a.HTTPS, a.Metrics, a.MQTT, a.Kafka}, portOf), next) {
		return ""
	}
	return net.JoinHostPort(Host(a.Binary), next)
}

// checkOptional checks the addresses that may be left out. Its errors begin with prefix and the key.
func (a EdgeAddresses) checkOptional(prefix string) (err error) {
	for _, setting := range [][2]string{{"mqtt", a.MQTT}, {"kafka", a.Kafka}} {
		if key, address := setting[0], setting[1]; address != "" && address != off {
			err = errors.Join(err, checkListen(prefix+key, address))
		}
	}
	if a.KafkaAdvertised != "" {
		err = errors.Join(err, checkDial(prefix+"kafka_advertised", []string{a.KafkaAdvertised}))
	}
	return err
}

// listenOptional is listenAddress for a setting that may be empty or "off".
func listenOptional(setting, listenHost string) string {
	if setting == "" || setting == off {
		return setting
	}
	return listenAddress(setting, listenHost)
}

// A host's nodes take ports upwards from a base port: ten replicas the first
// hundred, edges the next 2,900 and further replicas the rest, ten for each node.
const (
	DefaultBasePort = 7400

	portsPerNode   = 10
	edgePortOffset = 100
	morePortOffset = 3000
	loopback       = "127.0.0.1"
)

// replicaAt returns the addresses of the nth replica on host, from 0.
func replicaAt(host string, basePort, nth int) ReplicaAddresses {
	port := basePort + nth*portsPerNode
	if port >= basePort+edgePortOffset {
		port += morePortOffset - edgePortOffset
	}
	return ReplicaAddresses{Peer: join(host, port), Link: join(host, port+1), Admin: join(host, port+2), Metrics: join(loopback, port+3)}
}

// edgeAt returns the addresses of the nth edge on host, from 0.
func edgeAt(host string, basePort, nth int) EdgeAddresses {
	port := basePort + edgePortOffset + nth*portsPerNode
	return EdgeAddresses{Binary: join(host, port), HTTPS: join(host, port+1), Metrics: join(loopback, port+3)}
}

func join(host string, port int) string { return net.JoinHostPort(host, strconv.Itoa(port)) }

// Host returns the host of a validated address.
func Host(address string) string {
	host, _, _ := net.SplitHostPort(address)
	return host
}

// IsLoopback reports whether host can be reached only from its own machine.
func IsLoopback(host string) bool { return host == "localhost" || net.ParseIP(host).IsLoopback() }

// listenAddress returns where a node binds in order to be reached at
// advertised. Without a listen host, a loopback address stays as it is and any
// other becomes every interface, since a name may stand for a NAT or a proxy.
func listenAddress(advertised, listenHost string) string {
	host, port, _ := net.SplitHostPort(advertised)
	if listenHost == "" && IsLoopback(host) {
		return advertised
	}
	return net.JoinHostPort(listenHost, port)
}

// listening returns where a replica binds in order to be reached at a.
func (a ReplicaAddresses) listening(listenHost string) ReplicaAddresses {
	return ReplicaAddresses{listenAddress(a.Peer, listenHost), listenAddress(a.Link, listenHost), listenAddress(a.Admin, listenHost), a.Metrics}
}

var hostName = regexp.MustCompile(`^[A-Za-z0-9_]([A-Za-z0-9_.-]{0,251}[A-Za-z0-9_.])?$`)

// CheckHost reports why other machines could not dial host, if they could not.
func CheckHost(host string) error {
	if ip := net.ParseIP(host); ip.IsUnspecified() || ip == nil && !hostName.MatchString(host) {
		return fmt.Errorf("%q is not a host name or an IP address that can be dialled (give no port)", host)
	}
	return nil
}

func checkListen(key, address string) error {
	_, port, err := net.SplitHostPort(address)
	if err != nil {
		return fmt.Errorf("%s is %q; want host:port", key, address)
	}
	if number, err := strconv.ParseUint(port, 10, 16); err != nil || number == 0 {
		return fmt.Errorf("%s is %q; the port must be from 1 to 65535", key, address)
	}
	return nil
}

func checkMetrics(key, address string) error {
	if address == "" {
		return nil
	}
	return checkListen(key, address)
}

// checkDial checks addresses that other nodes dial.
func checkDial(key string, addresses []string) error {
	seen := make(map[string]bool)
	for _, address := range addresses {
		if err := checkListen(key, address); err != nil {
			return err
		}
		if err := CheckHost(Host(address)); err != nil {
			return fmt.Errorf("%s: %w", key, err)
		}
		if seen[address] {
			return fmt.Errorf("%s: %s is given twice", key, address)
		}
		seen[address] = true
	}
	return nil
}

func (a ReplicaAddresses) validate(key string) error {
	return errors.Join(checkListen(key+".peer", a.Peer), checkListen(key+".link", a.Link),
		checkListen(key+".admin", a.Admin), checkMetrics(key+".metrics", a.Metrics))
}

func (a EdgeAddresses) validate(key string) error {
	return errors.Join(checkListen(key+".binary", a.Binary), checkListen(key+".https", a.HTTPS),
		checkMetrics(key+".metrics", a.Metrics), a.checkOptional(key+"."))
}

// Place gives a spec its addresses: a replica on each of replicaHosts, and
// edgesPerHost edges on each of edgeHosts. A host may be named more than once.
func (s *Spec) Place(replicaHosts, edgeHosts []string, edgesPerHost, basePort int) error {
	replicasOn, edgesOn := make(map[string]int), make(map[string]int)
	var errs []error
	for _, host := range replicaHosts {
		host = strings.TrimSpace(host)
		s.Replicas = append(s.Replicas, replicaAt(host, basePort, replicasOn[machine(host)]))
		replicasOn[machine(host)]++
		errs = append(errs, CheckHost(host))
	}
	for _, host := range edgeHosts {
		host = strings.TrimSpace(host)
		for range edgesPerHost {
			s.Edges = append(s.Edges, edgeAt(host, basePort, edgesOn[machine(host)]))
			edgesOn[machine(host)]++
		}
		errs = append(errs, CheckHost(host))
	}
	return cmp.Or(errs...)
}

// OpenMetrics has the nodes that Place has placed serve their metrics on every interface.
func (s *Spec) OpenMetrics() {
	for i := range s.Replicas {
		s.Replicas[i].Metrics = ":" + portOf(s.Replicas[i].Metrics)
	}
	for i := range s.Edges {
		s.Edges[i].Metrics = ":" + portOf(s.Edges[i].Metrics)
	}
}

// machine maps hosts that are known to be one machine to one name.
func machine(host string) string {
	if IsLoopback(host) {
		return loopback
	}
	return strings.ToLower(host)
}

// BasePort returns the one that the cluster was placed with: the lowest peer port.
func (c Cluster) BasePort() int {
	if c.FirstPort != 0 {
		return c.FirstPort
	}
	return slices.Min(collect(c.Replicas, func(r ReplicaAddresses) int {
		port, _ := strconv.Atoi(portOf(r.Peer)) // Validate has checked it
		return port
	}))
}

// AddressesOn returns the addresses that the replica at a place would have on host: its
// present ports unless another group has them there, and otherwise the first that are free.
func (c Cluster) AddressesOn(host string, place int) ReplicaAddresses {
	next := c.Replicas[place]
	for _, address := range []*string{&next.Peer, &next.Link, &next.Admin} {
		*address = net.JoinHostPort(host, portOf(*address))
	}
	if _, port, err := net.SplitHostPort(next.Metrics); err == nil && net.ParseIP(host).IsLoopback() {
		next.Metrics = net.JoinHostPort(host, port) // its old run is on the same machine
	}
	taken := func(r ReplicaAddresses) bool {
		return strings.EqualFold(Host(r.Peer), host) && portOf(r.Peer) == portOf(next.Peer)
	}
	group, _ := c.Seat(place)
	others := slices.Concat(c.Replicas[:c.Place(group.Index, 0)], c.Replicas[c.Place(group.Index+1, 0):], c.OtherReplicas(), c.Spares)
	for other := range c.Replicas {
		// One that is leaving that host may still run there.
		if former, moved := c.Former[c.ReplicaName(other)]; moved && other != place {
			others = append(others, former)
		}
	}
	for nth := 0; slices.ContainsFunc(others, taken); nth++ {
		next = replicaAt(host, c.BasePort(), nth)
	}
	return next
}

func portOf(address string) string {
	_, port, _ := net.SplitHostPort(address)
	return port
}

// dialled returns the addresses at which the cluster's nodes are reached.
func (c Cluster) dialled() (all []string) {
	for _, r := range c.Replicas {
		all = append(all, r.Peer, r.Link, r.Admin)
	}
	for _, e := range c.Edges {
		all = append(all, e.Binary, e.HTTPS)
	}
	return all
}

// listeners returns all of an edge's, with "" for each that is off.
func (a EdgeAddresses) listeners() []string {
	return []string{a.Binary, a.HTTPS, a.Metrics, a.MQTTAddress(), a.KafkaAddress()}
}

// portsOn returns each port that a node on a host's machine has, or may soon have.
func (c Cluster) portsOn(host string) (ports []string) {
	add := func(addresses ...string) { // the first two are dialled, and so name the machine
		if slices.ContainsFunc(addresses[:2], func(a string) bool { return machine(Host(a)) == machine(host) }) {
			ports = append(ports, collect(addresses, portOf)...)
		}
	}
	for _, r := range slices.Concat(c.Replicas, c.OtherReplicas(), c.Spares, slices.Collect(maps.Values(c.Former))) {
		add(r.Peer, r.Link, r.Admin, cmp.Or(r.Metrics, net.JoinHostPort("", usualMetricsPort(r.Peer))))
	}
	for _, e := range c.Edges {
		add(e.listeners()...)
	}
	return ports
}

// NextEdge returns the first addresses on host whose ports none of the cluster's nodes has. Its metrics are open to other machines if every edge's are.
func (c Cluster) NextEdge(host string, basePort int) EdgeAddresses {
	for nth, taken := 0, c.portsOn(host); ; nth++ {
		next := edgeAt(host, basePort, nth)
		if slices.ContainsFunc(next.listeners(), func(a string) bool { return a != "" && slices.Contains(taken, portOf(a)) }) {
			continue
		}
		if len(c.Edges) > 0 && !slices.ContainsFunc(c.Edges, func(e EdgeAddresses) bool { return !strings.HasPrefix(e.Metrics, ":") }) {
			next.Metrics = ":" + portOf(next.Metrics)
		}
		return next
	}
}

// SameMachine reports whether two replicas of a group must not be on these hosts. A
// cluster on 127.0.0.1 is meant to share its machine.
func SameMachine(a, b string) bool {
	return strings.EqualFold(a, b) && a != loopback && a != "localhost"
}
