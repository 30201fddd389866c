//go:build unix

package procs

import (
	"context"
	"runtime"
	"sync"
	"testing"
	"time"
)

var one = Step{Count: 1, Weight: 1, HurriedWeight: 2}

// A process takes a load that costs one thing on one processor, and another on all.
type process struct {
	governor
	now, spent time.Duration
	hurried    bool
}

// run returns the share of the time for which it had one processor.
func (p *process) run(length time.Duration, onOne, onAll float64) float64 {
	var few time.Duration
	for end := p.now + length; p.now < end; {
		load := onAll
		if p.isFew {
			load, few = min(onOne, 1), few+sampleEvery
		}
		p.now, p.spent = p.now+sampleEvery, p.spent+time.Duration(load*float64(sampleEvery))
		p.sample(reading{at: p.now, spent: p.spent, hurried: p.hurried})
	}
	return float64(few) / float64(length)
}

func TestOneProcessorServesWhileItKeepsUp(t *testing.T) {
	for name, c := range map[string]struct{ onOne, onAll, least, most float64 }{
		"idle":                       {0.01, 0.03, 0.99, 1},
		"cheaper on one":             {0.6, 0.95, 0.99, 1},
		"too much, as a trial shows": {0.95, 1.05, 0.001, 0.03},
		"plainly too much":           {1.5, 2, 0, 0},
	} {
		p := process{governor: governor{Step: one}}
		if share := p.run(5*time.Minute, c.onOne, c.onAll); share < c.least || share > c.most {
			t.Errorf("%s: it had one processor for %.3f of the time", name, share)
		}
	}
}

func TestClientsThatWaitGetAllProcessorsAtHalfTheLoad(t *testing.T) {
	p := process{governor: governor{Step: one}, hurried: true}
	if light, heavy := p.run(time.Minute, 0.3, 0.45), p.run(time.Minute, 0.6, 0.95); light < 0.99 || heavy > 0.01 {
		t.Errorf("it had one processor for %.3f of a light load, and for %.3f of a heavy one", light, heavy)
	}
}

func TestAShortageBringsAllProcessorsForAWhile(t *testing.T) {
	for name, shortage := range map[string]func(*process){
		"work waits":        func(p *process) { p.raise(p.now) },
		"the heap is large": func(p *process) { p.sample(reading{at: p.now, spent: p.spent, scanned: maxScanned + 1}) },
		"two samples are late": func(p *process) {
			late := reading{at: p.now, spent: p.spent, late: true}
			if p.sample(late); !p.isFew {
				t.Error("one pause of the machine has cost it its trial")
			}
			p.sample(late)
		},
		"the load grows": func(p *process) { p.run(2*sampleEvery, 3, 3) },
	} {
		p := process{governor: governor{Step: one}}
		p.run(time.Minute, 0.1, 0.2)
		if shortage(&p); p.isFew {
			t.Errorf("%s, and it keeps one processor", name)
		}
		if p.run(leastPause-sampleEvery, 0.1, 0.2); p.isFew {
			t.Errorf("%s, and it is back to one at once", name)
		}
		if p.run(2*leastPause, 0.1, 0.2); !p.isFew {
			t.Errorf("%s, and it keeps all for too long", name)
		}
	}
}

func TestALadderTakesTheLowestStepThatKeepsUp(t *testing.T) {
	l := ladder{{Step: Step{Count: 1, Weight: 2, HurriedWeight: 16}}, {Step: Step{Count: 3, Weight: 1, HurriedWeight: 1}}}
	var r reading
	for _, c := range []struct {
		load    float64
		hurried bool
		want    int
	}{{0.3, false, 1}, {0.3, true, 3}, {0.03, true, 1}, {0.7, false, 3}, {4, false, 8}, {0.3, false, 1}} {
		for range longestPause/sampleEvery + samples {
			r = reading{at: r.at + sampleEvery, spent: r.spent + time.Duration(c.load*float64(sampleEvery)), hurried: c.hurried}
			l.sample(r)
		}
		if got := l.count(8); got != c.want {
			t.Errorf("%+v: it has %d processors", c, got)
		}
	}
	if l.raise(r.at); l.count(8) != 8 {
		t.Errorf("work waits, and it has %d processors", l.count(8))
	}
}

func TestFollowSetsGoAndLeavesItAsItWas(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(3))
	ctx, stop := context.WithCancel(t.Context())
	var following sync.WaitGroup
	following.Go(func() { Follow(ctx, one) })
	for runtime.GOMAXPROCS(0) != 1 {
		time.Sleep(time.Millisecond)
	}
	if Most() != 3 {
		t.Errorf("pools would be sized for %d processors, want 3", Most())
	}
	for runtime.GOMAXPROCS(0) != 3 {
		Raise()
		time.Sleep(time.Millisecond)
	}
	for runtime.GOMAXPROCS(0) != 1 {
		time.Sleep(time.Millisecond)
	}
	stop()
	if following.Wait(); runtime.GOMAXPROCS(0) != 3 {
		t.Errorf("it left %d processors, want 3", runtime.GOMAXPROCS(0))
	}
}
