package drill

import (
	"context"
	"fmt"
	"io"
	"os"
	"sync"
	"time"

	"golang.org/x/text/language"
	"golang.org/x/text/message"

	"corvale.example/harrowgate/internal/lab/drill/link"
	"corvale.example/harrowgate/internal/lab/scenario"
)

// showProgress keeps one line up to date on a terminal, and elsewhere prints about twenty at most.
func showProgress(w io.Writer, p *Plan, watching observers, start time.Time) (stop func()) {
	interval, before, after := max(2*time.Second, scenario.Seconds(p.Duration/20).Round(time.Second)), "", "\n"
	if file, ok := w.(*os.File); ok {
		if info, err := file.Stat(); err == nil && info.Mode()&os.ModeCharDevice != 0 {
			interval, before, after = time.Second, "\r\x1b[K", ""
		}
	}
	ctx, cancel := context.WithCancel(context.Background())
	var wg sync.WaitGroup
	wg.Go(func() {
		english := message.NewPrinter(language.English)
		var last uint64
		for at := interval; link.Sleep(ctx, at-time.Since(start)) == nil; at += interval {
			now, phase := watching.progress(), fmt.Sprintf("of %g s", p.Duration)
			if at.Seconds() > p.Duration {
				phase = "s, draining"
			}
			_, _ = english.Fprintf(w, "%s%4.0f %s: %d records, %.0f/s, %d of %d slots, primary %d%s", before, at.Seconds(), phase,
				now.Records, float64(now.Records-last)/interval.Seconds(), now.Sessions, p.TableCap, now.Primary, after)
			last = now.Records
		}
		_, _ = io.WriteString(w, before)
	})
	return func() {
		cancel()
		wg.Wait()
	}
}
