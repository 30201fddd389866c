package spare

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestABufferIsGivenOutOnceAndNotKeptForEver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var buffers Buffers
		for range 2 {
			buffers.Put(new(make([]byte, 100)))
			buf := buffers.Get()
			if len(*buf) != 0 || cap(*buf) != 100 || buffers.Get() == buf {
				t.Fatalf("got %d of %d bytes, or the same buffer twice", len(*buf), cap(*buf))
			}
			buffers.Put(buf)
			time.Sleep(life + time.Millisecond)
			if buffers.Get() == buf {
				t.Fatal("an unused buffer was kept")
			}
		}
	})
}
