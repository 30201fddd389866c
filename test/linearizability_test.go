package test

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"os"
	"slices"
	"testing"

	"github.com/anishathalye/porcupine"

	"corvale.example/harrowgate/internal/lab/local/localtest"
)

const (
	raceSessions = 2
	raceWindow   = 3
)

// put is a request. Its answer is an httpAnswer, with no Result if it was lost.
type put struct {
	session int
	n       uint64
	payload byte
}

func (a httpAnswer) succeeded() bool {
	return a.Result == "applied" || a.Result == "replayed" || a.Result == "already_applied"
}

// broker is the sequential specification: one topic, and sessions that write to it.
type broker struct {
	records, lastCommit uint64
	sessions            [raceSessions]struct {
		watermark uint64
		held      [raceWindow]heldReply // by request number, modulo the window
	}
}

type heldReply struct {
	payload        byte
	commit, offset uint64
}

func (b broker) step(p put, got httpAnswer) (bool, broker) {
	s := &b.sessions[p.session]
	held := &s.held[p.n%raceWindow]
	original := got.Commit == held.commit && got.Offset == held.offset
	switch {
	case p.n > s.watermark+1:
		return got.Result == "gap", b
	case p.n == s.watermark+1:
		ok := got.Result == "applied" && got.Offset == b.records && got.Commit > b.lastCommit
		*held = heldReply{p.payload, got.Commit, got.Offset}
		s.watermark, b.records, b.lastCommit = p.n, b.records+1, got.Commit
		return ok, b
	case p.n+raceWindow <= s.watermark:
		return got.Result == "stale", b
	case p.payload != held.payload:
		return got.Result == "conflict", b
	case p.n == s.watermark:
		return got.Result == "replayed" && original, b
	}
	return got.Result == "already_applied" && original, b
}

var brokerModel = porcupine.Model{
	Init: func() any { return broker{} },
	Step: func(state, input, output any) (bool, any) {
		return state.(broker).step(input.(put), output.(httpAnswer))
	},
	DescribeOperation: func(input, output any) string { return fmt.Sprintf("%+v: %+v", input, output) },
}

// complete drops the calls without an answer, and restores each "applied" that
// was lost: a write whose reply was only ever repeated ran at some time after it
// was first sent.
func complete(calls []porcupine.Operation) (answered []porcupine.Operation) {
	firstSent, applied, repeated := map[put]int64{}, map[put]bool{}, map[put]httpAnswer{}
	for _, call := range calls {
		p, a := call.Input.(put), call.Output.(httpAnswer)
		if first, ok := firstSent[p]; !ok || call.Call < first {
			firstSent[p] = call.Call
		}
		if a.Result == "applied" {
			applied[p] = true
		} else if a.succeeded() {
			repeated[p] = a
		}
		if a.Result != "" {
			answered = append(answered, call)
		}
	}
	maps.DeleteFunc(repeated, func(p put, _ httpAnswer) bool { return applied[p] })
	for p, a := range repeated {
		a.Result = "applied"
		answered = append(answered, porcupine.Operation{Input: p, Call: firstSent[p], Output: a, Return: math.MaxInt64})
	}
	return answered
}

var errNotLinearizable = errors.New("the history is not linearizable")

func checkHistory(calls []porcupine.Operation) error {
	verdict, info := porcupine.CheckOperationsVerbose(brokerModel, complete(calls), localtest.Patience)
	if verdict == porcupine.Ok {
		return nil
	}
	page, err := os.CreateTemp("", "harrowgate-history-*.html")
	if err != nil {
		return err
	}
	return errors.Join(fmt.Errorf("%w (%s); see %s", errNotLinearizable, verdict, page.Name()),
		porcupine.Visualize(brokerModel, info, page), page.Close())
}

func TestLinearizabilityCheckCatchesPlantedFaults(t *testing.T) {
	t.Setenv("TMPDIR", t.TempDir())
	// Each call returns before the next begins.
	call := func(at int64, session int, n uint64, result string, commit, offset uint64) porcupine.Operation {
		return porcupine.Operation{
			Input: put{session, n, 'a'}, Output: httpAnswer{Result: result, Commit: commit, Offset: offset},
			Call: 2 * at, Return: 2*at + 1,
		}
	}
	right := []porcupine.Operation{call(0, 0, 1, "", 0, 0), call(1, 0, 1, "replayed", 10, 0), call(2, 1, 1, "applied", 11, 1)}
	if err := checkHistory(right); err != nil {
		t.Fatal(err)
	}
	for name, planted := range map[string]porcupine.Operation{
		"ran twice":            call(3, 0, 1, "applied", 12, 2),
		"another reply":        call(3, 0, 1, "replayed", 12, 0),
		"forgot a write":       call(3, 0, 2, "gap", 0, 0),
		"lost a record":        call(3, 0, 2, "applied", 12, 1),
		"skipped a number":     call(3, 0, 3, "applied", 12, 2),
		"ran out of its order": call(-1, 0, 2, "applied", 12, 2),
	} {
		if err := checkHistory(append(slices.Clone(right), planted)); !errors.Is(err, errNotLinearizable) {
			t.Errorf("%s: the check said %v", name, err)
		}
	}
}
