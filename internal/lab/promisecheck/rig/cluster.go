// Package rig reaches a cluster as an operator does, through the harrowgate
// command and the cluster's folder. It can also start one, and break it.
package rig

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2"

	"corvale.example/harrowgate/internal/lab/promisecheck/raw"
)

// A Cluster is a running cluster's folder.
type Cluster struct {
	Binary   string // the harrowgate command
	Dir      string
	Groups   raw.Groups
	Replicas int      // in each
	Edges    []string // binary listeners
	HTTPS    []string
	MQTT     []string // of the edges that speak it
}

// Build builds the harrowgate command into dir. It must run inside the module.
func Build(ctx context.Context, dir string) (string, error) {
	binary := filepath.Join(dir, "harrowgate")
	if out, err := exec.CommandContext(ctx, "go", "build", "-o", binary, "corvale.example/harrowgate/cmd/harrowgate").CombinedOutput(); err != nil {
		return "", fmt.Errorf("building harrowgate (or name one with --harrowgate): %w: %s", err, out)
	}
	return binary, nil
}

// Open reads a cluster's addresses from its folder.
func Open(binary, dir string) (*Cluster, error) {
	text, err := os.ReadFile(filepath.Join(dir, "cluster.toml"))
	if err != nil {
		return nil, err
	}
	var file struct {
		Groups  []string
		Replica []struct{}
		Edge    []struct{ Binary, HTTPS, MQTT string }
	}
	if err := toml.Unmarshal(text, &file); err != nil {
		return nil, fmt.Errorf("cluster.toml: %w", err)
	}
	if len(file.Edge) == 0 {
		return nil, errors.New("cluster.toml names no edge")
	}
	c := &Cluster{Binary: binary, Dir: dir, Groups: raw.Groups(len(file.Groups)), Replicas: len(file.Replica) / max(1, len(file.Groups))}
	for _, edge := range file.Edge {
		c.Edges, c.HTTPS = append(c.Edges, edge.Binary), append(c.HTTPS, edge.HTTPS)
		if edge.MQTT != "off" {
			c.MQTT = append(c.MQTT, cmp.Or(edge.MQTT, twoPortsAbove(edge.Binary)))
		}
	}
	return c, nil
}

// twoPortsAbove gives a bad address for a bad one, which then shows when it is dialled.
func twoPortsAbove(addr string) string {
	host, port, _ := net.SplitHostPort(addr)
	number, _ := strconv.Atoi(port)
	return net.JoinHostPort(host, strconv.Itoa(number+2))
}

// Output runs the command, and returns what it prints. One that fails may have printed something too.
func (c *Cluster) Output(ctx context.Context, args ...string) ([]byte, error) {
	var stderr bytes.Buffer
	cmd := exec.CommandContext(ctx, c.Binary, append(args, "--json")...)
	cmd.Stderr = &stderr
	out, err := cmd.Output()
	if err != nil {
		err = fmt.Errorf("harrowgate %s: %w: %s", strings.Join(args, " "), err, bytes.TrimSpace(stderr.Bytes()))
	}
	return out, err
}

// Command runs an operator's command, and decodes what it prints into result, unless that is nil.
func (c *Cluster) Command(ctx context.Context, result any, args ...string) error {
	if c.Groups > 1 && (args[0] == "status" || args[0] == "handover" && !slices.Contains(args, "--to")) {
		args = append(args, "--group", fmt.Sprint(c.Groups-1))
	}
	out, err := c.Output(ctx, append(args, "--dir", c.Dir)...)
	if result != nil {
		return cmp.Or(err, json.Unmarshal(out, result))
	}
	return err
}

// Issue writes NAME.pem for each name into the new folder out.
func (c *Cluster) Issue(ctx context.Context, out string, names []string, flags ...string) error {
	list := out + ".txt"
	if err := os.WriteFile(list, []byte(strings.Join(names, "\n")+"\n"), 0o600); err != nil {
		return err
	}
	return c.Command(ctx, nil, append([]string{"credential", "issue", "--list", list, "--out", out}, flags...)...)
}

// Status is the part of "harrowgate status" that is used here.
type Status struct {
	Primary  int
	Replicas []struct {
		Index, Sessions int
		Status, Digest  string
		View, Commit    uint64
		Whole           bool
	}
}

// Settle waits until every node is sound.
func (c *Cluster) Settle(ctx context.Context, limit time.Duration) (Status, error) {
	var status Status
	err := c.Command(ctx, &status, "status", "--wait", "--timeout", limit.String())
	return status, err
}

// Sleep waits for d, and reports whether ctx is still live.
func Sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err() == nil
}
