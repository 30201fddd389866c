package procs

import (
	"os"
	"slices"
	"strconv"
	"strings"
)

// Try is for experiments.
func Try(name string) bool { return strings.Contains(os.Getenv("HG"), name) }

func init() {
	if Try("slack") && len(os.Args) > 1 && (strings.HasSuffix(os.Args[1], "replica") || strings.HasSuffix(os.Args[1], "edge")) {
		list, _ := os.ReadDir("/proc/self/task")
		var ids []int
		for _, e := range list {
			id, _ := strconv.Atoi(e.Name())
			ids = append(ids, id)
		}
		slices.Sort(ids)
		_ = os.WriteFile("/proc/"+strconv.Itoa(ids[1])+"/timerslack_ns", []byte("1000000"), 0)
	}
}
