package cmeter

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"os/exec"
	"sync"
)

// A Report is a line that meter prints with --json. It has either an Outcome or an Event.
type Report struct {
	Outcome               string
	Line, Offset, Session uint64
	Commit                uint64
	Event, Topic, Payload string
	Headers               []struct{ Name, Value string }
}

// A Process is one boot of a meter.
type Process struct {
	Input io.WriteCloser
	// Reports is closed when the process has ended.
	Reports <-chan Report

	cmd *exec.Cmd
	mu  sync.Mutex
	log bytes.Buffer
	err error
}

// Start starts a meter with --json.
func Start(cmd *exec.Cmd) (*Process, error) {
	reports := make(chan Report, 1024)
	p := &Process{cmd: cmd, Reports: reports}
	cmd.Args, cmd.Stderr = append(cmd.Args, "--json"), logWriter{p}
	output, err := cmd.StdoutPipe()
	if err != nil {
		return nil, err
	}
	if p.Input, err = cmd.StdinPipe(); err != nil {
		return nil, err
	}
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	go func() {
		defer close(reports)
		for lines := bufio.NewReader(output); ; {
			line, err := lines.ReadBytes('\n')
			if err != nil { // a kill may cut a line short
				break
			}
			var r Report
			if err := json.Unmarshal(line, &r); err != nil {
				r.Event = fmt.Sprintf("not JSON: %q", line)
			}
			reports <- r
		}
		p.err = cmd.Wait()
	}()
	return p, nil
}

type logWriter struct{ *Process }

func (w logWriter) Write(b []byte) (int, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.log.Write(b)
}

// Log returns what it has written to standard error.
func (p *Process) Log() string {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.log.String()
}

// Kill cuts its power.
func (p *Process) Kill() { _ = p.cmd.Process.Kill() } // it may have ended

// Wait returns the remaining reports, and how the process has ended.
func (p *Process) Wait() (rest []Report, _ error) {
	for r := range p.Reports {
		rest = append(rest, r)
	}
	return rest, p.err
}
