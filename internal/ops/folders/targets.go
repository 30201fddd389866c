package folders

import (
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"

	"corvale.example/harrowgate/internal/ops/config"
)

// TargetsFile lists the nodes' metrics, in the form of Prometheus's file_sd_configs.
const TargetsFile = "prometheus-targets.json"

// The jobs that the alert rules name. A spare is listed as the replica that it may become.
const (
	replicaJob = "harrowgate-replica"
	edgeJob    = "harrowgate-edge"
)

type target struct {
	Targets []string          `json:"targets"`
	Labels  map[string]string `json:"labels"`
}

// appendTarget adds the node that others dial at an address, if it has metrics.
func appendTarget(list []target, job, address, metrics string) []target {
	_, port, err := net.SplitHostPort(metrics)
	if err != nil {
		return list
	}
	return append(list, target{[]string{net.JoinHostPort(config.Host(address), port)}, map[string]string{"job": job}})
}

// WriteTargets lists a new cluster's nodes.
func WriteTargets(c config.Cluster) error {
	var list []target
	for _, r := range c.Replicas {
		list = appendTarget(list, replicaJob, r.Peer, r.Metrics)
	}
	for _, e := range c.Edges {
		list = appendTarget(list, edgeJob, e.Binary, e.Metrics)
	}
	return saveTargets(c, list)
}

// AddTargets adds spares to the list, if the cluster's folder has one.
func AddTargets(c config.Cluster, spares []config.Spare) error {
	var list []target
	text, err := os.ReadFile(filepath.Join(c.Dir, TargetsFile))
	if errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err == nil {
		err = json.Unmarshal(text, &list)
	}
	if err != nil {
		return fmt.Errorf("%s lacks the new spares: %w", TargetsFile, err)
	}
	for _, s := range spares {
		list = appendTarget(list, replicaJob, s.Admin, s.Listen.Metrics)
	}
	return saveTargets(c, list)
}

func saveTargets(c config.Cluster, list []target) error {
	text, _ := json.MarshalIndent(list, "", "  ")
	return config.WritePrivate(filepath.Join(c.Dir, TargetsFile), append(text, '\n'))
}
