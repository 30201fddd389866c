package main

import (
	"encoding/json"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/local/localtest"
	"corvale.example/harrowgate/internal/ops/publishing"
)

// A shell runs commands on one cluster's folder.
type shell struct {
	*testing.T
	dir string
}

func (s shell) try(stdin string, args ...string) (string, error) {
	var out strings.Builder
	root := newRootCommand()
	root.SetArgs(append(args, "--dir", s.dir))
	root.SetIn(strings.NewReader(stdin))
	root.SetOut(&out)
	err := root.ExecuteContext(localtest.Context(s))
	return out.String(), err
}

func (s shell) run(stdin string, args ...string) string {
	s.Helper()
	out, err := s.try(stdin, args...)
	if err != nil {
		s.Fatalf("%q: %v", args, err)
	}
	return out
}

func (s shell) want(want string, args ...string) {
	s.Helper()
	if got := s.run("", args...); got != want {
		s.Errorf("%q printed %q, want %q", args, got, want)
	}
}

func (s shell) fails(want, stdin string, args ...string) {
	s.Helper()
	if _, err := s.try(stdin, args...); err == nil || !strings.Contains(err.Error(), want) {
		s.Errorf("%q gave %v, want an error with %q", args, err, want)
	}
}

// deafEdge returns an address that takes connections and says nothing.
func deafEdge(t *testing.T) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	return listener.Addr().String()
}

func TestPublishAndConsume(t *testing.T) {
	cluster := localtest.Start(t, local.Options{})
	dir, files := cluster.Dir, t.TempDir()
	gw1, gw2, outbox := filepath.Join(files, "gw1.pem"), filepath.Join(files, "gw2.pem"), filepath.Join(files, "outbox")
	shell{t, dir}.run("", "credential", "issue", "gw1", "--role", "gateway", "--topics", "own/", "--out", gw1)
	shell{t, dir}.run("", "credential", "issue", "gw2", "--role", "gateway", "--all-topics", "--out", gw2)

	t.Run("positions", func(t *testing.T) {
		s := shell{t, dir}
		var second publishing.Outcome
		printed := strings.Split(s.run("1\n\n2\n3\n", "publish", "a/b", "--json"), "\n")
		if err := json.Unmarshal([]byte(printed[1]), &second); err != nil || second.Line != 3 || *second.Offset != 1 {
			t.Fatalf("printed %q, %v", printed, err)
		}
		s.want("1\n2\n3\n", "consume", "a/")
		s.want("3\n", "consume", "a/", "--after", fmt.Sprint(*second.Commit), "--replica", "2")
		s.want("1\n2\n", "consume", "a/", "--name", "n", "--limit", "2")
		s.want("3\n", "consume", "a/", "--name", "n")
		s.want("", "consume", "a/", "--name", "n")
		s.want("", "consume", "--name", "n", "--delete")
		s.want("1\n2\n3\n", "consume", "a/", "--name", "n")
	})

	t.Run("a file in parallel", func(t *testing.T) {
		s, file := shell{t, dir}, filepath.Join(files, "lines")
		var lines []string
		for i := range 5000 {
			lines = append(lines, fmt.Sprintf("%04d", i))
		}
		if err := os.WriteFile(file, []byte(strings.Join(lines, "\n")), 0o600); err != nil {
			t.Fatal(err)
		}
		s.run("", "publish", "many", file, "--parallel", "8")
		if got := slices.Sorted(strings.FieldsSeq(s.run("", "consume", "many"))); !slices.Equal(got, lines) {
			t.Errorf("%d records, which are not the %d lines", len(got), len(lines))
		}
	})

	t.Run("resuming", func(t *testing.T) {
		s := shell{t, dir}
		args := []string{"publish", "own/r", "--credential", gw1, "--outbox", outbox, "--resume"}
		s.run("1\n2\n", args...)
		s.run("1\n2\n3\n", args...)
		s.fails("left for the next run", "1\n2\n3\n4", args...)
		s.fails("are not those", "1\nx\n3\n4\n", args...)
		s.fails("shorter", "1\n", args...)
		s.fails(`belongs to credential "gw1"`, "", "publish", "own/r", "--credential", gw2, "--outbox", outbox)
		s.want("1\n2\n3\n", "consume", "own/r")
	})

	t.Run("tags are decimal", func(t *testing.T) {
		s := shell{t, dir}
		s.run("a\n", "publish", "tagged", "--credential", gw2, "--tag", "004411")
		if got := s.run("", "consume", "tagged", "--json"); !strings.Contains(got, `"tag":4411`) {
			t.Errorf("the record is %s", got)
		}
		s.fails("at least 1", "a\n", "publish", "tagged", "--credential", gw2, "--tag", "0")
		s.fails("above the highest", "a\nb\n", "publish", "tagged", "--credential", gw2, "--tag", "18446744073709551615")
	})

	t.Run("an earlier input's failures are not the next one's", func(t *testing.T) {
		s := shell{t, dir}
		for i, second := range []string{"b1\nb2\n", "\n\n\nb1\n"} {
			args := []string{"--credential", gw1, "--outbox", filepath.Join(files, fmt.Sprint("two-inputs", i))}
			offline := append([]string{"--edges", deafEdge(t), "--timeout", "2s"}, args...)
			s.fails("left in the outbox", "a1\na2\n", append([]string{"publish", "forbidden"}, offline...)...)
			s.fails("left in the outbox", second, append([]string{"publish", "own/b"}, offline...)...)
			resume := append([]string{"publish", "own/b", "--resume"}, args...)
			s.fails("no right", second, resume...)
			s.run(second, resume...)
		}
	})

	t.Run("bad input", func(t *testing.T) {
		s := shell{t, dir}
		s.fails("no right to the topic", "1\n", "publish", "other", "--credential", gw1)
		s.fails("line 1 has no line end", "41", "publish", "cut")
		s.fails("line 2 has no line end", "41500\n41", "publish", "cut")
		s.fails("line 2 has no line end", "41600\n41", "publish", "cut", "--parallel", "2")
		s.run("41700\n41800", "publish", "cut", "--complete")
		s.run("41900", "publish", "cut", "--complete")
		s.want("41500\n41600\n41700\n41800\n41900\n", "consume", "cut")
		s.fails("stopped at line 2", "kept\n"+strings.Repeat("x", 1<<20), "publish", "long")
		s.want("kept\n", "consume", "long")
		s.fails("control character", "", "publish", "a\tb")
		s.fails("no such file", "", "publish", "t", filepath.Join(files, "missing"))
		s.fails("given twice", "", "publish", "t", "--credential", gw1, "--credential", gw1)
		s.fails("missing port", "", "publish", "t", "--edges", "localhost")
		s.fails("not an edge's binary port", "", "consume", "--edges", strings.TrimPrefix(cluster.HTTP()[0], "https://"), "--timeout", "3s")
		s.run("", "consume", "long", "--edges", " "+cluster.Gateways()[0])
		s.fails("role gateway", "", "consume", "--credential", gw1)
		s.fails("no replica 9", "", "consume", "--replica", "9")
	})
}
