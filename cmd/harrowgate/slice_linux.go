package main

import (
	"os"
	"strconv"

	"golang.org/x/sys/unix"

	"corvale.example/harrowgate/internal/replica"
)

// A thread with a short time slice is run sooner when it wakes.
func init() {
	if len(os.Args) < 2 {
		return
	}
	slice := replica.Knob("SLICE_"+os.Args[1], 0)
	if slice == 0 {
		return
	}
	for range 2 { // a thread may start another meanwhile
		threads, _ := os.ReadDir("/proc/self/task")
		for _, t := range threads {
			id, _ := strconv.Atoi(t.Name())
			if err := unix.SchedSetAttr(id, &unix.SchedAttr{Runtime: uint64(slice) * 1000}, 0); err != nil {
				panic(err)
			}
		}
	}
}
