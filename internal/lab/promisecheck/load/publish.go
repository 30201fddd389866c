package load

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"corvale.example/harrowgate/internal/lab/promisecheck/history"
	"corvale.example/harrowgate/internal/lab/promisecheck/raw"
)

// runPublisher gives "publish --resume" one input after another. It kills the
// command, and reruns it until it succeeds.
func runPublisher(ctx context.Context, a *author) error {
	const lines, kills = 40, 3
	for round := 0; a.rest(ctx, 500*time.Millisecond); round++ {
		input := filepath.Join(a.Scratch, fmt.Sprint(a.name, "-", round))
		var text []byte
		for n := range lines {
			text = fmt.Appendf(text, "%s.%d.%d\n", a.short, round, n)
		}
		if err := os.WriteFile(input, text, 0o600); err != nil {
			return err
		}
		publish := func(topic string, within time.Duration) bool {
			ctx, cancel := context.WithTimeout(ctx, within)
			defer cancel()
			c := history.Command{At: a.log.Now(), Name: history.Publish, Credential: a.name}
			for n := range lines {
				id := fmt.Sprintf("%s.%d.%d", a.short, round, n)
				c.Writes = append(c.Writes, history.Write{ID: id, Topic: topic, Sum: raw.Checksum(topic, []byte(id)), Forbidden: topic == a.forbidden()})
			}
			c.OK = a.cluster.Command(ctx, nil, "publish", topic, input, "--resume", "--outbox", input+".outbox", "--window", "1", "--credential", a.pem("gateway", a.name)) == nil
			a.log.Add(history.Event{Command: &c})
			return c.OK
		}
		if round%4 == 1 {
			publish(a.forbidden(), 8*time.Second)
			publish(a.forbidden(), 8*time.Second)
			continue
		}
		for try := 0; ctx.Err() == nil; try++ {
			within := 10 * time.Second
			if try < kills {
				within = time.Duration(10+a.random.IntN(150)) * time.Millisecond
			}
			if publish(a.topic(), within) {
				publish(a.topic()+"/other", 2*time.Second)
				break
			}
		}
	}
	return nil
}
