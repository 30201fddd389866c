package main

import (
	"crypto/rand"
	"errors"
	"flag"
	"fmt"
	"os"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"time"

	"corvale.example/harrowgate/internal/base/vfs"
)

// disk measures the disk that holds the temporary directory.
func disk(args []string) error {
	fs := flag.NewFlagSet("disk", flag.ExitOnError)
	length := fs.Duration("sustain", 0, "only write five logs as fast as the disk takes them, for so long")
	if err := fs.Parse(args); err != nil {
		return err
	}
	if *length > 0 {
		return sustain(*length)
	}
	fmt.Println("| append + fdatasync | writers | p50 ms | p99 ms | max ms | syncs/s | MiB/s |\n|---|--:|--:|--:|--:|--:|--:|")
	for _, kib := range []int{4, 64, 1024} {
		for _, writers := range []int{1, 5} {
			times, errs := make([][]time.Duration, writers), make([]error, writers)
			var wg sync.WaitGroup
			for i := range writers {
				wg.Go(func() { times[i], errs[i] = timeAppends(kib<<10, 1, 1<<30, 2*time.Second) })
			}
			wg.Wait()
			if err := errors.Join(errs...); err != nil {
				return err
			}
			var perSec float64
			for _, t := range times {
				perSec += float64(len(t)) / total(t).Seconds()
			}
			all := slices.Concat(times...)
			slices.Sort(all)
			fmt.Printf("| %d KiB | %d | %.2f | %.2f | %.1f | %.0f | %.0f |\n", kib, writers,
				quantileMs(all, .5), quantileMs(all, .99), quantileMs(all, 1), perSec, perSec*float64(kib)/1024)
			syscall.Sync()
		}
	}
	t, err := timeAppends(1<<20, 4096, 1, time.Minute)
	if err != nil {
		return err
	}
	fmt.Printf("\nSequential: 4 GiB in 1 MiB writes, then one fdatasync: %.0f MiB/s\n", 4096/total(t).Seconds())
	return nil
}

// sustain prints what the disk takes in each period from five writers of large, direct, synced appends.
func sustain(length time.Duration) (err error) {
	const appendBytes, fileBytes = 2 << 20, 1 << 30
	dir, err := os.MkdirTemp("", "peers-disk-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()
	folder, start := vfs.OS(dir), time.Now()
	block := vfs.Aligned(appendBytes, folder.BlockSize())
	rand.Read(block)
	errs := make([]error, replicas)
	var wg sync.WaitGroup
	for i := range errs {
		wg.Go(func() {
			f, err := folder.Open(strconv.Itoa(i), vfs.Create|vfs.Direct)
			if errs[i] = err; err != nil {
				return
			}
			for off := int64(0); err == nil && time.Since(start) < length; off += appendBytes {
				_, err = f.WriteAt(block, off%fileBytes)
				err = errors.Join(err, f.Sync())
			}
			errs[i] = errors.Join(err, f.Close())
		})
	}
	fmt.Printf("MiB/s in each %v: %v\n", period, watchMachine(start, int(length/period)).DiskMiBs)
	wg.Wait()
	return errors.Join(errs...)
}

// timeAppends times rounds of perSync appends and one fdatasync on a new file.
func timeAppends(size, perSync, maxRounds int, limit time.Duration) (times []time.Duration, err error) {
	f, err := os.CreateTemp("", "peers-disk-")
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, f.Close(), os.Remove(f.Name())) }()
	block := make([]byte, size)
	rand.Read(block)
	for start := time.Now(); len(times) < maxRounds && time.Since(start) < limit; {
		t := time.Now()
		for range perSync {
			if _, err := f.Write(block); err != nil {
				return nil, err
			}
		}
		if err := syscall.Fdatasync(int(f.Fd())); err != nil {
			return nil, err
		}
		times = append(times, time.Since(t))
	}
	return times, nil
}

func total(times []time.Duration) (sum time.Duration) {
	for _, t := range times {
		sum += t
	}
	return sum
}
