package test

import (
	"context"
	"flag"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/local/localtest"
	"corvale.example/harrowgate/internal/proto/pki"
)

var looping = flag.Int("looping", 0, "faulty devices in the test of newcomers beside them, which needs the machine to itself; 0 skips it")

// Faulty devices connect, register and vanish again and again, at two edges that share one core.
func TestLoopingDevicesDoNotDelayNewcomers(t *testing.T) {
	if *looping == 0 {
		t.Skip("its limit is a target, so it runs only with -looping 6000")
	}
	c := &cluster{localtest.Start(t, local.Options{Replicas: 3, Edges: 2}), t}
	var cores unix.CPUSet
	c.must(unix.SchedGetaffinity(0, &cores))
	core := 0
	for !cores.IsSet(core) {
		core++
	}
	for _, edge := range c.Edges {
		edge.Command = append([]string{"taskset", "-c", strconv.Itoa(core), "env", "GOMAXPROCS=1"}, edge.Command...)
		c.must(edge.Stop(), edge.Start())
	}
	c.ready()

	visit := func(credential *client.Credential, act func(*client.Client)) {
		device, err := client.New(client.Config{Edges: c.Gateways(), Credential: credential})
		if err != nil {
			t.Error(err)
			return
		}
		defer device.Kill()
		act(device)
	}
	ctx, stop := context.WithTimeout(t.Context(), localtest.Patience)
	var faulty, arriving sync.WaitGroup
	defer faulty.Wait()
	defer stop()
	for i := range *looping {
		credential := c.clientCredential(fmt.Sprint("faulty-", i), pki.RoleGateway)
		faulty.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(500 * time.Millisecond) {
				life, end := context.WithTimeout(ctx, 5*time.Second)
				visit(credential, func(device *client.Client) { _, _ = device.Register(life) })
				end()
			}
		})
	}
	waits := make([]time.Duration, 200)
	for i := range waits {
		credential := c.clientCredential(fmt.Sprint("new-", i), pki.RoleGateway)
		arriving.Go(func() {
			time.Sleep(20*time.Second + time.Duration(i)*50*time.Millisecond)
			began := time.Now()
			visit(credential, func(device *client.Client) { _, _ = device.Publish(ctx, "meters/1", nil) }) // a failure is a long wait
			waits[i] = time.Since(began)
		})
	}
	arriving.Wait()
	t.Logf("the longest wait was %v", slices.Max(waits))
	if longest := slices.Max(waits); longest > 3*time.Second {
		t.Errorf("a newcomer's first write took %v", longest.Round(time.Second))
	}
}
