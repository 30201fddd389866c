package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"corvale.example/harrowgate/internal/cli"
	"corvale.example/harrowgate/internal/cli/placement"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/pki"
)

// offline runs a command that needs no running cluster.
func offline(line string) (string, error) {
	var out bytes.Buffer
	root := newRootCommand()
	root.SetArgs(strings.Fields(line))
	root.SetOut(&out)
	err := root.Execute()
	return out.String(), err
}

func mustOffline(t *testing.T, line string) string {
	t.Helper()
	out, err := offline(line)
	if err != nil {
		t.Fatalf("%s: %v", line, err)
	}
	return out
}

// enterNewCluster makes the cluster "grid" in a fresh working directory.
func enterNewCluster(t *testing.T) {
	t.Helper()
	t.Chdir(t.TempDir())
	t.Setenv(cli.DirVariable, "")
	mustOffline(t, "init --dir grid --replicas 127.0.0.1,127.0.0.2,127.0.0.3 --edges localhost --edges-per-host 2")
}

func writeText(t *testing.T, file, text string) {
	t.Helper()
	if err := os.WriteFile(file, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
}

func TestInitAndAddEdgeReportTheirFolders(t *testing.T) {
	enterNewCluster(t)
	var made struct{ Replicas, Edges []placement.NodeFolder }
	out := mustOffline(t, "init --json --dir big --replicas 127.0.0.1,127.0.0.2,127.0.0.3,127.0.0.4,127.0.0.5 --edges x,y --edges-per-host 3 --sessions 9 --listen 127.0.0.1")
	if err := json.Unmarshal([]byte(out), &made); err != nil || len(made.Replicas) != 5 || len(made.Edges) != 6 || made.Edges[3].Host != "y" {
		t.Fatalf("%v: %s", err, out)
	}
	if r, err := config.LoadReplica(made.Replicas[4].Dir); err != nil || r.Limits.Sessions != 9 || r.Listen.Peer != "127.0.0.1:7440" || r.Peers[4] != "127.0.0.5:7440" {
		t.Errorf("replica 4 is %+v, %v", r, err)
	}
	if out := mustOffline(t, "add-edge x --dir big"); !strings.Contains(out, "edge-6") || !strings.Contains(out, "x:7530") {
		t.Errorf("add-edge printed %s", out)
	}
	mustOffline(t, "init --dir moved --replicas 127.0.0.1,127.0.0.2,127.0.0.3 --edges x --base-port 9400")
	if out := mustOffline(t, "add-edge x --dir moved"); !strings.Contains(out, "x:9510") {
		t.Errorf("after init --base-port, add-edge printed %s", out)
	}
}

func TestTheVariableNamesTheFolderForEveryCommand(t *testing.T) {
	t.Chdir(t.TempDir())
	t.Setenv(cli.DirVariable, "grid")
	mustOffline(t, "init --replicas a,b,c --edges x")
	expectOfflineRefusal(t, "up --edges 7", "grid already holds")
}

func TestIssueFromAList(t *testing.T) {
	enterNewCluster(t)
	want := map[string]string{"%2E.%2F..%2Fescape1.pem": "../../escape1", "a%252F1.pem": "a%2F1", "a%2F1.pem": "a/1"}
	for i := range 600 {
		want[fmt.Sprintf("gw-%d.pem", i)] = fmt.Sprint("gw-", i)
	}
	sheet := "\ufeffFleet;\r\nSite;Name\r\n"
	for _, name := range want {
		sheet += "North;" + name + "\r\n"
	}
	writeText(t, "fleet.csv", sheet)
	t.Setenv(cli.DirVariable, "grid")
	mustOffline(t, "credential issue --list fleet.csv --role gateway --topics meters/{name}/,alarms --priority --out fleet")

	if files, err := os.ReadDir("fleet"); err != nil || len(files) != len(want) {
		t.Fatalf("%d files, %v", len(files), err)
	}
	for file, name := range want {
		c, err := pki.Load(filepath.Join("fleet", file))
		if err != nil || c.Name != name || c.Role != pki.RoleGateway || !c.Priority || !slices.Equal(c.Topics, []string{"meters/" + name + "/", "alarms"}) {
			t.Fatalf("%s holds %+v, %v", file, c, err)
		}
	}
}

func TestIssueReplacesOnlyCredentialsAndKeepsThemPrivate(t *testing.T) {
	enterNewCluster(t)
	writeText(t, "gw.pem", "")
	if err := os.Chmod("gw.pem", 0o644); err != nil {
		t.Fatal(err)
	}
	for range 2 {
		mustOffline(t, "credential issue gw --dir grid --role gateway --all-topics --out gw.pem")
	}
	if info, err := os.Stat("gw.pem"); err != nil || info.Mode().Perm() != 0o600 {
		t.Errorf("the key's file is %v, %v", info.Mode(), err)
	}
	for _, file := range []string{"admin.pem", "authority/private.pem", "replica-0/node.pem", "cluster.toml", "edge-0"} {
		if _, err := offline("credential issue gw --dir grid --role gateway --all-topics --out grid/" + file); err == nil {
			t.Errorf("%s was overwritten", file)
		}
	}
}

func TestBadInputIsNamedAndMakesNothing(t *testing.T) {
	enterNewCluster(t)
	writeText(t, "twice.txt", "gw-1\ngw-2\ngw-1\n")
	writeText(t, "reserved.txt", "gw-1\nedge-0\n")
	const issue = "credential issue --dir grid --role gateway "
	for line, want := range map[string]string{
		"init --dir new": "needs --dir, --replicas and --edges",
		"init --dir new --replicas a,b,c,d --edges e":                  "5 replicas or 3, not 4",
		"init --dir new --replicas a:7400,b,c --edges e":               "give no port",
		"init --dir new --replicas a,b,c --edges 0.0.0.0":              "can be dialled",
		"init --dir new --replicas a,b,c --edges e --base-port 65500":  "from 1 to 65535",
		"init --dir new --replicas a,b,c --edges e --sessions 0":       "sessions is 0",
		"init --dir new --replicas a,b,c --edges e --disk-budget 400":  "at least 16MiB",
		"init --dir new --replicas a,b,c --edges e --edges-per-host 0": "from 1 to 256",
		"init --dir grid --replicas a,b,c --edges e":                   "already exists",
		"status":                                               "--dir",
		"status --dir grid/edge-0":                             "no cluster.toml",
		"status --dir grid --except 3":                         "no replica 3",
		"credential":                                           "needs one of: issue",
		"credential isue gw --dir grid":                        `unknown command "isue"`,
		"session end --dir grid":                               "takes a credential's name",
		"replica --dir grid":                                   "replica-N folders",
		"edge --dir grid/replica-0":                            "whose role is replica",
		"edge --dir grid/edge-0 --log-level shout":             "log level",
		"replace two --dir grid":                               "not a replica's index",
		issue + "gw --out new":                                 "say what gateway gw may write",
		issue + "gw --out new --follow commands/":              "or --all-topics",
		issue + "gw":                                           "--out",
		issue + "--out new":                                    "a credential's name or --list",
		issue + "gw --out new --role replica":                  "gateway, consumer or admin",
		issue + "gw --out new --topics=":                       "--topics is empty",
		issue + "gw --out new --topics a --lifetime 0":         "above zero",
		issue + "gw --out new/gw.pem":                          "cannot write new/gw.pem: stat new: no such file",
		issue + "gw1 gw2 --out new":                            "--list for many",
		"publish --dir grid":                                   "takes a topic",
		issue + "--out new --list twice.txt":                   "line 3 repeats",
		issue + "--out new --list reserved.txt":                "reserved",
		issue + "gw --out new --topics meters/#":               `--topics: a prefix has no wildcards`,
		issue + "gw --out new --topics a --follow c/+/x":       `--follow: a prefix has no wildcards`,
		"publish t --dir grid --edges https://e:7501":          `--edges has "https://e:7501"`,
		"publish t --dir grid --edges e:7500,f":                `--edges has "f"`,
		"salvage 0 --dir grid --data grid/replica-0 --out new": "give --data grid/replica-0/data",
	} {
		if _, err := offline(line); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want an error with %q", line, err, want)
		}
		if _, err := os.Stat("new"); err == nil {
			t.Fatalf("%s left something behind", line)
		}
	}
}

// shownCommand finds a command line at the start of a line or of a code span.
var shownCommand = regexp.MustCompile("(?m)(?:^ *|^\\$ |`|\\| |&& )harrowgate ([a-z][^`#|&>\n]*)")

func TestExamplesAndManualUseRealCommandsAndFlags(t *testing.T) {
	texts := make(map[string]string)
	var visit func(*cobra.Command)
	visit = func(cmd *cobra.Command) {
		if cmd.Example == "" && !cmd.Hidden {
			t.Errorf("%s has no example", cmd.CommandPath())
		}
		texts[cmd.CommandPath()+" --help"] = cmd.Example
		for _, member := range cmd.Commands() {
			visit(member)
		}
	}
	visit(newRootCommand())
	pages, _ := filepath.Glob("../../docs/manual/*.md") // it fails only for a bad pattern
	for _, page := range append(pages, "../../README.md", "../../docs/reference/commands.md") {
		text, err := os.ReadFile(page)
		if err != nil {
			t.Fatal(err)
		}
		texts[page] = string(text)
	}
	checked := 0
	for where, text := range texts {
		for _, match := range shownCommand.FindAllStringSubmatch(text, -1) {
			cmd, args, err := newRootCommand().Find(strings.Fields(match[1]))
			if err != nil {
				t.Errorf("%s: %q: %v", where, match[1], err)
				continue
			}
			for _, arg := range args {
				name, _, _ := strings.Cut(arg, "=")
				if name, isFlag := strings.CutPrefix(name, "--"); isFlag && name != "help" && cmd.Flag(name) == nil {
					t.Errorf("%s: %q: there is no flag --%s", where, match[1], name)
				}
			}
			checked++
		}
	}
	if checked < len(texts) {
		t.Errorf("only %d commands were found in %d texts", checked, len(texts))
	}
}
