package fleet

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"corvale.example/harrowgate/client"
)

func TestTheDrillWaitsForAnIdleListenerWhoseWakeUpIsLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		late, served := &progress{prefix: "c/1/"}, &progress{prefix: "c/12/"}
		late.through.Store(5)
		served.through.Store(8)
		late.current.Store(true)
		served.current.Store(true)
		log := func(context.Context) (client.Batch, error) {
			return client.Batch{CaughtUp: true, Records: []client.Record{{Topic: "c/1/0", Commit: 7}, {Topic: "c/12/0", Commit: 8}, {Topic: "c/3/0", Commit: 9}}}, nil
		}
		await := func() error {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			return awaitLastRecords(ctx, "c/", log, []*progress{served, late})
		}
		if await() == nil {
			t.Error("a listener that lacks its last record was taken to have finished")
		}
		time.AfterFunc(15*time.Second, func() { late.through.Store(7) })
		if err := await(); err != nil {
			t.Errorf("every listener has its last record: %v", err)
		}
	})
}
