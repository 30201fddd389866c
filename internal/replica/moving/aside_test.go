package moving

import (
	"context"
	"errors"
	"net"
	"testing"
	"testing/synctest"
	"time"
)

// An oldPrimary is replica 0, whose move nothing holds up.
type oldPrimary struct {
	Replica // nil: a move needs only the methods below
	aside   bool
}

func (*oldPrimary) State() State                                         { return State{Serving: true, View: 1} }
func (*oldPrimary) IsShutOut(int, uint64) bool                           { return false }
func (*oldPrimary) CheckOthers(context.Context, int, []int) error        { return nil }
func (*oldPrimary) CheckMove(context.Context, int, uint64, string) error { return nil }
func (*oldPrimary) ShutOut(context.Context, int, uint64) error           { return nil }
func (p *oldPrimary) StepBack()                                          { p.aside = false }

func (p *oldPrimary) StepDown(time.Duration) error {
	p.aside = true
	return nil
}

func TestAPrimaryThatSteppedDownLeadsAgainOnceItsMoverHasGone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		primary := new(oldPrimary)
		near, far := net.Pipe()
		go (&Source{Replica: primary, Clock: SystemClock{}}).Serve(t.Context(), far, 0)
		l := newLine(near)
		for _, want := range []request{{Want: wantTakeOver}, {Want: wantTakeOver}, {Want: wantState}} {
			if err := errors.Join(l.Encode(&want), l.Decode(new(answer))); err != nil {
				t.Fatal(err)
			}
			time.Sleep(turnLife)
		}
		synctest.Wait()
		if !primary.aside {
			t.Error("it does not stand aside while its mover is there")
		}
		_ = near.Close()
		synctest.Wait()
		if primary.aside {
			t.Error("it still declines to lead")
		}
	})
}
