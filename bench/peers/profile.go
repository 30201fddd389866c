package main

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"path/filepath"
	"runtime/pprof"
	"strings"
	"sync"
	"time"
)

// profile saves in dir, unless that is empty, CPU profiles of the measured
// window and the servers' heaps and metrics at its end. The result waits for them.
func profile(dir string, leader int, window time.Duration) (wait func()) {
	if dir == "" {
		return func() {}
	}
	var running sync.WaitGroup
	running.Go(func() {
		var data bytes.Buffer
		time.Sleep(startUp + warmUp)
		err := pprof.StartCPUProfile(&data)
		time.Sleep(window)
		pprof.StopCPUProfile()
		save(dir, "generator.pprof", data.Bytes(), err)
	})
	if c := harrowgate.cluster; c != nil {
		for name, address := range map[string]string{
			"primary": c.Config.Replicas[leader].Metrics,
			"backup":  c.Config.Replicas[(leader+1)%replicas].Metrics,
			"edge":    c.Config.Edges[0].Metrics,
		} {
			running.Go(func() {
				time.Sleep(startUp + warmUp)
				data, err := get(fmt.Sprintf("http://%s/debug/pprof/profile?seconds=%.0f", address, window.Seconds()))
				save(dir, name+".pprof", data, err)
				data, err = get("http://" + address + "/debug/pprof/heap")
				save(dir, name+".heap.pprof", data, err)
				data, err = get("http://" + address + "/metrics")
				save(dir, name+".metrics", data, err)
			})
		}
	}
	return running.Wait
}

func save(dir, name string, data []byte, err error) {
	if err == nil {
		err = os.WriteFile(filepath.Join(dir, name), data, 0o600)
	}
	if err != nil {
		log.Printf("save %s: %v", name, err)
	}
}

// meanMs returns the mean of one of a server's histograms, or 0.
func meanMs(address, name, labels string) float64 {
	return 1000 * ratio(address, name+"_sum"+labels, name+"_count"+labels)
}

// ratio divides one of a server's metrics by another.
func ratio(address, dividend, divisor string) float64 {
	metrics, _ := get("http://" + address + "/metrics")
	value := func(name string) (v float64) {
		_, rest, _ := strings.Cut(string(metrics), "\nharrowgate_"+name+" ")
		_, _ = fmt.Sscan(rest, &v)
		return v
	}
	return value(dividend) / max(1, value(divisor))
}

func get(url string) ([]byte, error) {
	request, err := http.NewRequestWithContext(context.Background(), http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer func() { _ = response.Body.Close() }()
	return io.ReadAll(response.Body)
}
