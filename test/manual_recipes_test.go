package test

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/local/localtest"
	"corvale.example/harrowgate/internal/lab/pgtest"
	"corvale.example/harrowgate/internal/lab/slow"
)

// A recipe is a way of reading that the manual prints. Only addresses are replaced.
type recipe struct {
	scripts []string       // for bash, side by side
	saved   string         // prints what they have saved
	db      *pgtest.Server // has it instead
	once    bool           // the manual promises no repeats
}

// A kitchen is the folder in which a recipe runs.
type kitchen struct {
	*cluster
	dir string
}

func (k kitchen) shell(script string) *exec.Cmd {
	python, err := filepath.Abs("../clients/python")
	k.must(err)
	_, port, _ := strings.Cut(k.Config.MQTTAddresses()[0], ":")
	cmd := exec.CommandContext(k.t.Context(), "bash", "-c", script)
	cmd.Dir, cmd.Stderr, cmd.SysProcAttr = k.dir, k.t.Output(), &syscall.SysProcAttr{Setpgid: true}
	cmd.Env = append(os.Environ(), "EDGES="+k.Gateways()[0], "URL=https://"+k.Config.HTTPSAddresses()[0], "PORT="+port, "no_proxy=*",
		"PATH="+filepath.Dir(localtest.Binary(k.t))+":"+os.Getenv("PATH"), "PYTHONPATH="+python+":"+os.Getenv("PYTHONPATH"))
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) }
	return cmd
}

func (k kitchen) line(page, pattern string) string {
	return quoted(k.t, "docs/manual/"+page, `(?m)^(`+pattern+`)$`)[0]
}

// program saves the page's block of code that has a word.
func (k kitchen) program(page, language, word, before, after string) {
	text := quoted(k.t, "docs/manual/"+page, "```"+language+"\n([^`]*"+word+"[^`]*)```")[0]
	text = strings.ReplaceAll(text, `"edge1:7500", "edge2:7500"`, fmt.Sprintf("%q", k.Gateways()[0]))
	k.must(os.WriteFile(filepath.Join(k.dir, "program."+language), []byte(before+text+after), 0o600))
}

func (k kitchen) needs(program string) {
	if _, err := exec.LookPath(program); err != nil {
		k.t.Skip(program, "is not installed; .ci/run installs it")
	}
}

// decoded prints the payloads in files of JSON records.
func decoded(files string) string {
	return `cat ` + files + ` | python3 -c 'import base64, re, sys; print(*(base64.b64decode(p).decode() for p in re.findall(r"\"payload\":\"([^\"\n]*)\"", sys.stdin.read())))'`
}

const (
	sqliteRows     = `python3 -c 'import sqlite3; print(*(r[0].decode() for r in sqlite3.connect("billing.db").execute("SELECT payload FROM readings")))'`
	beforeGoRecipe = `package main
import ("context"; "fmt"; "log"; "os"; "corvale.example/harrowgate/client")
func save(records []client.Record) (err error) {
	for i := 0; i < len(records) && err == nil; i++ { _, err = fmt.Printf("%s\n", records[i].Payload) }
	return err
}
func main() { log.Fatal(run(context.Background(), []string{os.Getenv("EDGES")})) }
func run(ctx context.Context, edges []string) error {
cred, err := client.LoadCredential("billing.pem")
`
)

var recipes = map[string]func(k kitchen) recipe{
	"a file": func(k kitchen) recipe {
		return recipe{scripts: listOf(k.line("consume.md", `harrowgate consume .* --name export .*`)), saved: decoded("saved.jsonl")}
	},
	"gzip": func(k kitchen) recipe {
		return recipe{scripts: listOf(k.line("consume.md", `harrowgate consume .* --name archive .*`)), saved: quoted(k.t, "docs/manual/consume.md", "`([^`]*zcat[^`]*)`")[0]}
	},
	"shares": func(k kitchen) recipe {
		r := recipe{saved: decoded("saved-?.jsonl")}
		for i := range 4 {
			r.scripts = append(r.scripts, strings.NewReplacer("0/4", fmt.Sprint(i, "/4"), "saved-0", fmt.Sprint("saved-", i)).Replace(k.line("consume.md", `harrowgate consume .* --share .*`)))
		}
		return r
	},
	"Go": func(k kitchen) recipe {
		k.program("consume.md", "go", "NewConsumer", beforeGoRecipe, "}\n")
		if said, err := exec.CommandContext(k.t.Context(), "go", "build", "-o", filepath.Join(k.dir, "program"), filepath.Join(k.dir, "program.go")).CombinedOutput(); err != nil {
			k.t.Fatalf("%v: %s", err, said)
		}
		return recipe{scripts: listOf("./program >> saved"), saved: "cat saved"}
	},
	"Python": func(k kitchen) recipe {
		k.program("consume.md", "python", "all_groups", "", "")
		return recipe{scripts: listOf("python3 program.python >> saved"), saved: "cat saved"}
	},
	"Python, exactly once": func(k kitchen) recipe {
		k.program("consume.md", "python", "import sqlite3", "", "")
		return recipe{scripts: listOf("python3 program.python"), saved: sqliteRows, once: true}
	},
	"HTTPS": func(k kitchen) recipe {
		k.needs("curl")
		call := strings.Replace(k.line("consume.md", `curl .*`), "cursor=0", "cursor=${cursor:-0}", 1)
		const last = `cursor=$(cat answer-* 2>/dev/null | tail -n 1 | grep -o '"cursor":"[^"]*' | cut -c 11-); `
		return recipe{scripts: listOf(last + call + ` --fail > part && mv part answer-$(date +%s%N)`), saved: decoded("answer-*"), once: true}
	},
	"PostgreSQL": func(k kitchen) recipe {
		db := pgtest.New(k.t)
		sink := strings.Replace(k.line("postgres.md", `harrowgate sink .*\n.* --follow`), "postgres://sink@db.example/meters", "'"+db.DSN+"'", 1)
		return recipe{scripts: listOf(sink), db: db, once: true}
	},
	"MQTT": func(k kitchen) recipe {
		python := pahoInterpreter()
		k.needs(python)
		k.program("mqtt.md", "python", "paho", "", "")
		k.must(os.Link(filepath.Join(k.dir, "billing.pem"), filepath.Join(k.dir, "office.pem")), os.Link(filepath.Join(k.dir, "program.python"), filepath.Join(k.dir, "worker.py")))
		worker := python + strings.TrimPrefix(k.line("mqtt.md", `python3 worker.*`), "python3")
		return recipe{scripts: listOf(worker, strings.ReplaceAll(worker, "worker-1", "worker-2")), saved: "cat worker-?.txt"}
	},
}

// taste returns how often each reading has been saved. There may be nothing to look at yet.
func (k kitchen) taste(r *recipe) map[string]int {
	var printed []byte
	if r.db == nil {
		look := k.shell(r.saved)
		look.Stderr = nil
		printed, _ = look.Output()
	} else if pgtest.Column[bool](r.db, "SELECT to_regclass('readings') IS NOT NULL")[0] {
		printed = fmt.Append(nil, pgtest.Column[string](r.db, "SELECT convert_from(payload, 'UTF8') FROM readings"))
	}
	counts := map[string]int{}
	for _, reading := range regexp.MustCompile(`<\d+-\d+>`).FindAllString(string(printed), -1) {
		counts[reading]++
	}
	return counts
}

// cook runs the scripts, each again whenever it ends, as a timer would. Once the check passes, it ends them with a signal.
func (k kitchen) cook(r *recipe, end syscall.Signal, meanwhile func(), check func(saved map[string]int) error) {
	cooking, stop := context.WithCancel(k.t.Context())
	var cooks sync.WaitGroup
	defer cooks.Wait()
	defer stop()
	for _, script := range r.scripts {
		cooks.Go(func() {
			for ; cooking.Err() == nil; time.Sleep(20 * time.Millisecond) {
				if cmd := k.shell(script); cmd.Start() == nil {
					forget := context.AfterFunc(cooking, func() { _ = syscall.Kill(-cmd.Process.Pid, end) })
					_ = cmd.Wait()
					forget()
				}
			}
		})
	}
	meanwhile()
	k.eventually("the recipe has saved the readings", func() error { return check(k.taste(r)) })
}

// writeReadings has eight meters write until the function that it returns is called. That returns what was acknowledged.
func (k kitchen) writeReadings(topic string) func() []string {
	writing, stop := context.WithCancel(k.t.Context())
	var writers errgroup.Group
	k.t.Cleanup(func() { _ = writers.Wait() })
	acknowledged := make([][]string, 8)
	for i := range acknowledged {
		meter := k.client(fmt.Sprint("meter-", i), 1)
		writers.Go(func() error {
			for tick := time.Tick(20 * time.Millisecond); writing.Err() == nil; <-tick {
				reading := fmt.Sprintf("<%d-%d>", i, len(acknowledged[i]))
				if _, err := meter.Publish(k.t.Context(), topic, []byte(reading)); err != nil {
					return err
				}
				acknowledged[i] = append(acknowledged[i], reading)
			}
			return nil
		})
	}
	return func() []string {
		stop()
		k.must(writers.Wait())
		return slices.Concat(acknowledged...)
	}
}

// The recipe for Kafka has a test of its own.
func TestTheManualsRecipesGetEveryReadingThroughStopsAndRestarts(t *testing.T) {
	slow.Skip(t)
	t.Parallel()
	for name, prepare := range recipes {
		t.Run(name, func(t *testing.T) {
			c := startCalm(t, local.Options{Replicas: 3, Edges: 1})
			k, topic := kitchen{c, filepath.Dir(c.readerFile("billing"))}, "meters/7"
			if name == "MQTT" {
				topic = "pumps/7"
			}
			r := prepare(k)
			finish := k.writeReadings(topic)
			for round := range 10 {
				had := len(k.taste(&r))
				k.cook(&r, []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL}[round%2], func() {
					if primary, _ := c.roles(); round == 3 {
						c.must(primary.Kill(), primary.Start())
					} else if round == 6 {
						c.must(c.Edges[0].Kill(), c.Edges[0].Start())
					}
				}, func(saved map[string]int) error {
					if len(saved) < had+20 {
						return fmt.Errorf("it has %d, and had %d", len(saved), had)
					}
					return nil
				})
			}
			acknowledged := finish()
			k.cook(&r, syscall.SIGKILL, func() {}, func(saved map[string]int) error {
				if wrong := slices.DeleteFunc(slices.Clone(acknowledged), func(reading string) bool { return saved[reading] == 1 || saved[reading] > 1 && !r.once }); len(wrong) > 0 {
					return fmt.Errorf("%d of %d are missing or doubled: %s is there %d times", len(wrong), len(acknowledged), wrong[0], saved[wrong[0]])
				}
				return nil
			})
		})
	}
}
