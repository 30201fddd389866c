// Package try is for experiments.
package try

import (
	"encoding/binary"
	"fmt"
	"os"
	"strconv"
	"sync"
	"time"
)

func N(name string, usual int) int {
	if n, err := strconv.Atoi(os.Getenv(name)); err == nil {
		return n
	}
	return usual
}

var (
	dir = os.Getenv("TRACE")
	mu  sync.Mutex
	buf []byte
)

func init() {
	if dir != "" {
		go func() {
			var f *os.File
			for range time.Tick(200 * time.Millisecond) {
				mu.Lock()
				b := buf
				buf = nil
				mu.Unlock()
				if len(b) > 0 {
					if f == nil {
						f, _ = os.Create(fmt.Sprint(dir, "/", os.Getpid()))
					}
					f.Write(b)
				}
			}
		}()
	}
}

func E(kind byte, a, b, c uint64) {
	if dir == "" {
		return
	}
	t := uint64(time.Now().UnixNano())
	mu.Lock()
	for _, v := range [...]uint64{uint64(kind), t, a, b, c} {
		buf = binary.LittleEndian.AppendUint64(buf, v)
	}
	mu.Unlock()
}
