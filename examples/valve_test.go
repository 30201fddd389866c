package examples_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/local/localtest"
)

func TestEachCommandMovesItsValveOnceThroughReboots(t *testing.T) {
	b := &bench{Cluster: localtest.Start(t, local.Options{}), t: t, dir: t.TempDir()}
	b.build("./valve/gateway", "./valve/control")
	for name, rights := range map[string]string{
		"gw-7":    "--topics reports/{name}/ --follow commands/{name}/",
		"control": "--topics commands/ --follow reports/",
	} {
		issue := "credential issue " + name + " --role gateway " + rights
		check(t, b.harrowgate(append(strings.Fields(issue), "--out", filepath.Join(b.dir, name+".pem"))...).Run())
	}

	// The gateway is off when these are sent, and is killed soon after each start.
	const backlog = 300
	publish := b.harrowgate("publish", "commands/gw-7/valves")
	publish.Stdin = strings.NewReader(strings.Repeat("open valve 1\nclose valve 1\n", backlog/2))
	check(t, publish.Run())
	for range 10 {
		b.killAtWork(b.command("gateway"))
	}

	gateway := b.command("gateway")
	check(t, gateway.Start())
	out, err := b.command("control").Output()
	if err != nil || !strings.Contains(string(out), `gw-7 confirmed at `) || !strings.Contains(string(out), "valve 7 is open") {
		t.Errorf("the control room printed %q: %v", out, err)
	}
	check(t, errors.Join(gateway.Process.Signal(os.Interrupt), gateway.Wait()))

	var plant struct {
		Open       map[string]bool
		Operations int
	}
	text, err := os.ReadFile(filepath.Join(b.dir, "gw-7.json"))
	check(t, errors.Join(err, json.Unmarshal(text, &plant)))
	if plant.Operations != backlog+1 || fmt.Sprint(plant.Open) != "map[1:false 7:true]" {
		t.Errorf("the plant is %+v", plant)
	}
	reports, err := b.harrowgate("consume", "reports/").Output()
	if want := strings.Repeat("valve 1 is open\nvalve 1 is closed\n", backlog/2) + "valve 7 is open\n"; err != nil || string(reports) != want {
		t.Errorf("%d confirmations of %d: %v", strings.Count(string(reports), "\n"), backlog+1, err)
	}
}
