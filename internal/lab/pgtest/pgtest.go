// Package pgtest runs a PostgreSQL server for a test. It listens only on a socket in its own folder.
package pgtest

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/jackc/pgx/v5"

	"corvale.example/harrowgate/internal/lab/slow"
)

// nobody is the user and group of a server whose test runs as root, since PostgreSQL must be unprivileged.
const nobody = 65534

// A Server lasts until its test ends. Its methods fail the test.
type Server struct {
	DSN string

	t             testing.TB
	dir, programs string
	user          *syscall.Credential
}

// New starts a server, or skips the test if PostgreSQL is not installed.
func New(t testing.TB) *Server {
	t.Helper()
	slow.Skip(t)
	programs, _ := exec.Command("pg_config", "--bindir").Output()
	s := &Server{t: t, programs: strings.TrimSpace(string(programs))}
	if _, err := exec.LookPath(filepath.Join(s.programs, "initdb")); err != nil {
		t.Skip("PostgreSQL's server is not installed:", err)
	}
	var err error
	s.dir, err = os.MkdirTemp("", "pg") // the test's own folder is private, and its name too long for a socket
	s.check(err)
	t.Cleanup(func() { s.check(os.RemoveAll(s.dir)) })
	if os.Geteuid() == 0 {
		s.user = &syscall.Credential{Uid: nobody, Gid: nobody}
		s.check(os.Chown(s.dir, nobody, nobody))
	}
	s.DSN = "user=postgres dbname=postgres host=" + s.dir
	s.run("initdb", "--username=postgres", "--encoding=UTF8", "--no-locale", "--no-sync")
	s.Start()
	t.Cleanup(func() { _ = s.command("pg_ctl", "stop", "--mode=immediate").Run() }) // it may be stopped
	return s
}

// Start starts the server after a Crash, and waits until it has recovered.
func (s *Server) Start() {
	s.t.Helper()
	s.run("pg_ctl", "start", "--log=server.log", "--options=-c listen_addresses= -k "+s.dir)
}

// Crash stops the server at once, so that it loses whatever it has not written.
func (s *Server) Crash() {
	s.t.Helper()
	s.run("pg_ctl", "stop", "--mode=immediate")
}

// Connect returns a connection that lasts until the test ends.
func (s *Server) Connect() *pgx.Conn {
	s.t.Helper()
	conn, err := pgx.Connect(s.t.Context(), s.DSN)
	s.check(err)
	s.t.Cleanup(func() { _ = conn.Close(context.Background()) })
	return conn
}

// Exec runs statements.
func (s *Server) Exec(sql string) {
	s.t.Helper()
	conn := s.Connect()
	_, err := conn.Exec(s.t.Context(), sql)
	s.check(err)
	s.check(conn.Close(s.t.Context()))
}

// Run runs one of PostgreSQL's client programs.
func (s *Server) Run(program string, args ...string) {
	s.t.Helper()
	if out, err := exec.Command(filepath.Join(s.programs, program), args...).CombinedOutput(); err != nil {
		s.t.Fatalf("%s %q: %v\n%s", program, args, err, out)
	}
}

// Column returns the result of a query that has one column.
func Column[T any](s *Server, sql string) []T {
	s.t.Helper()
	conn := s.Connect()
	rows, _ := conn.Query(s.t.Context(), sql)
	values, err := pgx.CollectRows(rows, pgx.RowTo[T])
	s.check(err)
	s.check(conn.Close(s.t.Context()))
	return values
}

func (s *Server) command(program string, args ...string) *exec.Cmd {
	cmd := exec.Command(filepath.Join(s.programs, program), append(args, "--pgdata="+s.dir)...)
	cmd.Dir, cmd.SysProcAttr = s.dir, &syscall.SysProcAttr{Credential: s.user}
	return cmd
}

func (s *Server) run(program string, args ...string) {
	s.t.Helper()
	if out, err := s.command(program, args...).CombinedOutput(); err != nil {
		log, _ := os.ReadFile(filepath.Join(s.dir, "server.log"))
		s.t.Fatalf("%s %q: %v\n%s%s", program, args, err, out, log)
	}
}

func (s *Server) check(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}
