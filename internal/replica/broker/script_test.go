package broker

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/proto/wire"
)

// TestScripts runs the stories in testdata/scripts, whose README gives the
// language. A backup follows each, restarting from a checkpoint at every step,
// and must stay identical to the primary.
func TestScripts(t *testing.T) {
	files, err := filepath.Glob("testdata/scripts/*.txt")
	if err != nil || len(files) == 0 {
		t.Fatalf("no scripts: %v", err)
	}
	for _, file := range files {
		text, err := os.ReadFile(file)
		if err != nil {
			t.Fatal(err)
		}
		for _, story := range strings.Split("\n"+string(text), "\n== ")[1:] {
			title, steps, _ := strings.Cut(story, "\n")
			if leastFormat != 0 && (strings.Contains(title, "format 1") || strings.Contains(title, "before format 7")) {
				continue
			}
			t.Run(strings.TrimSuffix(filepath.Base(file), ".txt")+"/"+title, func(t *testing.T) {
				s := &script{T: t, primary: newPrimary(), backup: New(), since: map[string]wire.Commit{}, sessions: map[string]wire.SessionID{}}
				s.commitEntry(AppendInitialLimits(nil, DefaultLimits()))
				for line := range strings.Lines(steps) {
					s.step(strings.TrimSpace(line))
				}
			})
		}
	}
}

type script struct {
	*testing.T
	*primary
	backup   *Broker
	since    map[string]wire.Commit    // by nonce
	sessions map[string]wire.SessionID // by nonce

	args    []string
	options map[string]string
}

func (s *script) step(line string) {
	if line == "" || line[0] == '#' {
		return
	}
	action, want, _ := strings.Cut(line, "=>")
	s.args, s.options = nil, map[string]string{}
	for _, word := range strings.Fields(action) {
		if key, value, ok := strings.Cut(word, "="); ok {
			s.options[key] = value
		} else {
			s.args = append(s.args, word)
		}
	}
	got := s.run()
	if !matches(strings.Fields(got), strings.Fields(want)) {
		s.Fatalf("%s\n got: %s\nwant:%s", action, got, want)
	}
	for _, e := range s.log.entries[s.backup.entry.Op:] {
		s.backup.Apply(e, nil)
	}
	restart(s, s.backup)
	requireSameState(s, s.Broker, s.backup)
}

// matches reports whether want's words occur in got in order, and its !words do not.
func matches(got, want []string) bool {
	rest := got
	for _, word := range want {
		if absent, ok := strings.CutPrefix(word, "!"); ok {
			if slices.Contains(got, absent) {
				return false
			}
			continue
		}
		i := slices.Index(rest, word)
		if i < 0 {
			return false
		}
		rest = rest[i+1:]
	}
	return len(want) > 0 || !slices.Contains(got, "error:")
}

func (s *script) number(text string) wire.Commit {
	n, err := strconv.ParseInt(cmp.Or(text, "0"), 10, 64)
	if err != nil {
		s.Fatal(err)
	}
	return wire.Commit(n)
}

func (s *script) duration(text string) time.Duration {
	d, err := time.ParseDuration(cmp.Or(text, "0"))
	if err != nil {
		s.Fatal(err)
	}
	return d
}

func (s *script) run() string {
	switch verb := s.args[0]; verb {
	case "wait":
		s.now += s.duration(s.args[1])
		s.commitEntry(nil)
		return ""
	case "format":
		s.head.Format = uint8(s.number(s.args[1]))
		s.commitEntry(nil)
		return ""
	case "peek", "probe":
		s.args = s.args[1:]
		before, look := checkpointOf(s, s.Broker), s.Peek
		if verb == "probe" {
			look = s.Probe
		}
		answers := look(nil, s.command())
		if !slices.Equal(before, checkpointOf(s, s.Broker)) {
			s.Fatalf("%s changed the state", verb)
		}
		return s.describe(answers)
	case "read":
		return s.read()
	case "status":
		st := s.Stats()
		return fmt.Sprintf("sessions=%d available=%d reserved=%d evicted=%d floor=%d pin=%s revocations=%d",
			st.Table.Sessions, st.Table.Room.Available, st.Table.Room.Reserved, st.Table.Counts.Evicted,
			st.Floor, cmp.Or(st.Pin.Consumer, st.Pin.Topic, "nothing"), st.Revocations)
	}
	part := s.commitEntry(s.command())
	if part.Err != nil {
		return "error: " + part.Err.Error()
	}
	return s.describe(part.Answers)
}

func (s *script) read() string {
	request := wire.Fetch{Prefix: []byte(s.options["prefix"]), After: s.number(s.options["after"])}
	s.log.trim(s.Floor())
	records, result := readAll(s, s.backup.NewReader(&s.log), request)
	if result != wire.OK {
		return result.String()
	}
	var payloads []string
	for _, r := range records {
		payloads = append(payloads, string(r.Payload))
	}
	return "[" + strings.Join(payloads, ",") + "]"
}

func (s *script) command() []byte {
	switch verb := s.args[0]; verb {
	case "limits", "initial-limits":
		return s.configure(verb == "initial-limits")
	case "barrier":
		if !s.Format().Has(rule.Barriers) { // a stored log has it as the close of a session that never was
			return (&wire.Command{Kind: wire.KindClose, Body: wire.Frame((&wire.Close{Session: 1<<64 - 1}).Append(nil)).Body()}).Append(nil)
		}
		return (&wire.Command{Kind: wire.KindBarrier}).Append(nil)
	case "verdicts":
		return s.verdicts()
	case "disown":
		return AppendDisown(nil)
	case "full":
		return AppendFull(nil, s.args[1] == "on")
	case "end":
		return AppendEndSession(nil, s.args[1], wire.SessionID(s.number(s.options["session"])))
	case "revoke":
		return AppendRevoke(nil, s.args[1], uint64(s.number(s.args[2])))
	case "drop":
		return AppendDropConsumer(nil, s.args[1], "")
	}
	c := s.clientCommand(s.args[0], s.args[1], s.args[2])
	c.Heard = s.heard()
	c.Denied, c.Priority = uint16(s.number(s.options["denied"])), s.options["priority"] != ""
	return c.Append(nil)
}

func nonce(label string) (n wire.Nonce) {
	copy(n[:], label)
	return n
}

func (s *script) clientCommand(verb, name, label string) *wire.Command {
	if op, ok := map[string]wire.PositionOp{"open": wire.PositionOpen, "advance": wire.PositionAdvance, "delete": wire.PositionDelete}[verb]; ok {
		p := wire.Position{Op: op, Name: []byte(label), Prefix: []byte(s.options["prefix"]), Commit: s.number(s.options["to"])}
		return command(name, wire.KindPosition, p.Append(nil))
	}
	var submit wire.Submit
	switch verb {
	case "register":
		if _, drawn := s.since[label]; !drawn {
			s.since[label] = s.number(cmp.Or(s.options["since"], fmt.Sprint(s.head.Last)))
		}
		submit = wire.Submit{
			Nonce: nonce(label), Since: s.since[label], Finished: nonce(s.options["finished"]),
			Window: uint8(s.number(cmp.Or(s.options["window"], "1"))),
			Tenure: map[string]wire.Tenure{"yield": wire.Yield, "either": wire.LeaseOrYield}[s.options["tenure"]],
		}
	case "write", "keepalive", "close":
		if submit.Session = s.sessions[label]; submit.Session == 0 {
			submit.Session = wire.SessionID(s.number(label))
		}
	default:
		s.Fatalf("unknown step %q", verb)
	}
	if verb == "close" {
		return command(name, wire.KindClose, (&wire.Close{Session: submit.Session, Quiet: s.options["quiet"] != ""}).Append(nil))
	}
	if len(s.args) > 3 {
		first, last, _ := strings.Cut(s.args[3], "-")
		submit.First = wire.RequestNum(s.number(first))
		for n := submit.First; n <= wire.RequestNum(s.number(cmp.Or(last, first))); n++ {
			submit.Writes = append(submit.Writes, newWrite(cmp.Or(s.options["topic"], "t"), cmp.Or(s.options["body"], fmt.Sprint(name, n))))
		}
	}
	return command(name, wire.KindSubmit, submit.Append(nil))
}

func (s *script) configure(initial bool) []byte {
	o := s.options
	limits := Limits{
		Sessions: int(s.number(o["sessions"])), Lease: s.duration(o["lease"]), Receipts: int(s.number(o["receipts"])),
		Topics: int(s.number(o["topics"])), KeepBytes: int64(s.number(o["keep"])),
		MaxAge: s.duration(o["max-age"]), MaxBytes: int64(s.number(o["max-bytes"])),
	}
	var fields Fields
	for i, key := range []string{"sessions", "lease", "receipts", "topics", "keep", "max-age", "max-bytes"} {
		if o[key] != "" {
			fields |= 1 << i
		}
	}
	if initial {
		return AppendInitialLimits(nil, DefaultLimits().With(limits, fields))
	}
	return AppendConfigure(nil, limits, fields)
}

func (s *script) describe(answers []byte) string {
	if len(answers) == 0 {
		return "done"
	}
	frame, rest, err := wire.NextAnswer(answers)
	var a wire.Answer
	var p wire.Positioned
	switch {
	case err != nil || len(rest) != 0:
		s.Fatalf("not exactly one answer: %x (%v)", answers, err)
	case frame == nil:
		return "silence"
	case frame.Type() == wire.TypePositioned && p.Decode(frame.Body()) == nil:
		return fmt.Sprintf("%v position=%d", p.Result, p.Commit)
	case a.Decode(frame.Body()) != nil:
		s.Fatalf("bad answer %x", frame)
	}
	text := fmt.Sprintf("%v session=%d", a.Result, a.Session)
	if a.Result == wire.Registered {
		s.sessions[strings.TrimRight(string(a.Nonce[:]), "\x00")] = a.Session
	}
	switch {
	case a.Yielded:
		text += " yielded"
	case a.Ended:
		text += fmt.Sprintf(" ended through=%d", a.Receipt.Through)
	case a.Result == wire.RetryLater && a.RetryAfter == 0:
		s.Fatal("retry_later without a time")
	case a.Known:
		text += fmt.Sprintf(" through=%d refusals=%b first=%d", a.Receipt.Through, a.Receipt.Refused, a.First)
	case a.Result == wire.SessionEnded || a.Result == wire.Stale:
		text += " unknown"
	}
	for _, r := range a.Replies {
		text += fmt.Sprintf(" %v commit=%d offset=%d", r.Result, r.Commit, r.Offset)
	}
	text += fmt.Sprintf(" next=%d", a.Next)
	if a.Taken {
		text += " taken"
	}
	if a.Pressure {
		text += " pressure"
	}
	return text
}
