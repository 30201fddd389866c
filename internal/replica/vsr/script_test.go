package vsr_test

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"corvale.example/harrowgate/internal/base/vfs"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// TestScripts runs the files in testdata/scripts. Each command is followed by all that
// the replicas then send, but for beats, and by each change in their states. After a
// deliberate change, read the difference that -rewrite makes.
//
//	start R...        run replicas; the first command formats five disks
//	crash R...        cut their power
//	wipe R            give a stopped replica an empty disk
//	copy-disk R       keep a copy of its disk, and
//	restore-disk R    give a stopped replica that copy
//	damage R TEXT     flip a bit in the entry that holds the text
//	isolate R...      cut these off from the others; with no R, heal
//	propose TEXT...   have the newest primary propose an entry for each word
//	checkpoint R...   have them write a checkpoint
//	wait DURATION     let time pass
//	status            show every replica's log
//
// With the argument "quiet", a command shows nothing.
func TestScripts(t *testing.T) {
	datadriven.Walk(t, "testdata/scripts", func(t *testing.T, path string) {
		c := newCluster(t)
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			var args []string
			for _, arg := range d.CmdArgs {
				args = append(args, arg.Key)
			}
			c.trace = nil
			c.command(t, d.Cmd, slices.DeleteFunc(args, func(arg string) bool { return arg == "quiet" }))
			if c.drain(); d.HasArg("quiet") {
				return ""
			}
			return c.trace.String()
		})
	})
}

func (c *cluster) command(t *testing.T, verb string, args []string) {
	var named []*member
	for _, arg := range args {
		if i, err := strconv.Atoi(strings.TrimPrefix(arg, "r")); err == nil {
			named = append(named, c.members[i])
		}
	}
	each := map[string]func(*member){
		"start":        (*member).start,
		"crash":        func(m *member) { m.replica = nil; m.fs.PowerCut() },
		"wipe":         func(m *member) { m.fs = vfs.NewMem(1) },
		"copy-disk":    func(m *member) { m.copy = m.fs.Clone(1) },
		"restore-disk": func(m *member) { m.fs = m.copy },
		"damage":       func(m *member) { c.must(damage(m.fs, args[1])) },
		"checkpoint":   func(m *member) { m.replica.Checkpoint() },
	}
	switch verb {
	case "isolate":
		for _, m := range c.members {
			m.isolated = slices.Contains(named, m)
		}
	case "propose":
		for _, text := range args {
			c.primary().Propose(append(make([]byte, vsr.HeaderSize), text...), 1, nil)
			c.drain()
		}
	case "wait":
		d, err := time.ParseDuration(args[0])
		c.must(err)
		c.wait(d)
	case "status":
		for _, m := range c.members {
			c.trace.add(line{text: m.describe()})
		}
	default:
		if each[verb] == nil {
			t.Fatalf("unknown command %q", verb)
		}
		for _, m := range named {
			each[verb](m)
		}
	}
}

func contents(fs *vfs.Mem, name string) ([]byte, error) {
	f, err := fs.Open(name, 0)
	if err != nil {
		return nil, err
	}
	size, _ := f.Size()
	data := make([]byte, size)
	_, _ = f.ReadAt(data, 0)
	return data, f.Close()
}

// damage flips a bit of the text in a file of the log.
func damage(fs *vfs.Mem, text string) error {
	names, err := fs.List()
	for _, name := range names {
		data, err := contents(fs, name)
		if err != nil {
			return err
		}
		if at := bytes.Index(data, []byte(text)); at >= 0 && strings.HasPrefix(name, "log-") {
			f, err := fs.Open(name, 0)
			if err != nil {
				return err
			}
			_, err = f.WriteAt([]byte{data[at] ^ 1}, int64(at))
			return errors.Join(err, f.Sync(), f.Close())
		}
	}
	return errors.Join(err, fmt.Errorf("no file holds %q", text))
}

// A line is one message, to one replica or several, or a change of state.
type line struct {
	at       time.Duration
	from, to []string
	text     string
}

type trace []line

// add merges a message into a line just before it that differs only in its sender or its recipient.
func (t *trace) add(l line) {
	for i := len(*t) - 1; i >= max(0, len(*t)-2) && l.from != nil; i-- {
		switch last := &(*t)[i]; {
		case last.at != l.at || last.text != l.text:
		case slices.Equal(last.from, l.from) && !slices.Contains(last.to, l.to[0]):
			last.to = append(last.to, l.to...)
			return
		case slices.Equal(last.to, l.to) && !slices.Contains(last.from, l.from[0]):
			last.from = append(last.from, l.from...)
			return
		}
	}
	*t = append(*t, l)
}

func (t trace) String() string {
	var out strings.Builder
	var shown time.Duration
	for _, l := range t {
		if l.at > shown {
			shown = l.at
			fmt.Fprintf(&out, "at %v:\n", l.at)
		}
		if l.from != nil {
			fmt.Fprintf(&out, "  %s -> %s: ", strings.Join(l.from, " "), strings.Join(l.to, " "))
		}
		fmt.Fprintln(&out, l.text)
	}
	return out.String()
}

// describeMessage returns nothing for a beat. A run is named by its boot id, which here
// is the replica's index and then a count of its runs: 32 is replica 3's second.
func describeMessage(m vsr.Message) string {
	switch m := m.(type) {
	case *vsr.Invite:
		return fmt.Sprintf("invite view=%d cold=%v runs=%02d", m.View, m.Cold, m.Boots)
	case *vsr.Vote:
		return fmt.Sprintf("vote view=%d head=%s whole=%v", m.View, stamp(m.Head), m.Whole)
	case *vsr.Rejoin:
		return fmt.Sprintf("rejoin run=%02d replacing=%s", m.Boot, stamp(m.Previous))
	case *vsr.Prepare:
		return fmt.Sprintf("prepare commit=%d%s", m.Commit, describeEntries(m.Entries))
	case *vsr.Ack:
		return fmt.Sprintf("ack view=%d op=%d", m.View, m.Op)
	case *vsr.Fetch:
		return fmt.Sprintf("fetch ops=%d-%d repair=%v", m.From, m.Through, m.Repair)
	case *vsr.Fetched:
		if len(m.Entries) == 0 {
			return fmt.Sprintf("fetched nothing at op %d", m.From)
		}
		return "fetched" + describeEntries(m.Entries)
	case *vsr.FetchChunk:
		return fmt.Sprintf("fetch checkpoint op=%d offset=%d", m.Op, m.Offset)
	case *vsr.FetchedChunk:
		return fmt.Sprintf("fetched checkpoint op=%d offset=%d", m.Op, m.Offset)
	}
	return ""
}

// stamp writes an entry's name as view.op.
func stamp(s vsr.Stamp) string { return fmt.Sprintf("%d.%d", s.View, s.Op) }

func describeEntries(entries []vsr.Entry) (text string) {
	for _, e := range entries {
		body := string(e.Body())
		if e.Kind == vsr.KindRoster {
			body = "roster"
		}
		text += fmt.Sprintf(" [%s %s]", stamp(e.Stamp()), body)
	}
	return text
}
