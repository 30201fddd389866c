package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
)

// report turns the records on standard input into Markdown tables.
func report([]string) error {
	var records []record
	for dec := json.NewDecoder(os.Stdin); dec.More(); {
		var r record
		if err := dec.Decode(&r); err != nil {
			return err
		}
		records = append(records, r)
	}
	order := func(a, b record) int {
		return cmp.Or(cmp.Compare(a.Workload, b.Workload), cmp.Compare(a.Peer, b.Peer))
	}
	slices.SortStableFunc(records, order)
	fmt.Println("| workload | peer | runs | writes/s | p50 ms | p99 ms | p99.9 ms | longest gap ms | CPU s/M | RSS MiB | errors | unanswered | count |")
	fmt.Println("|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|---|")
	var groups [][]record
	for len(records) > 0 {
		n := 1
		for n < len(records) && order(records[0], records[n]) == 0 {
			n++
		}
		fmt.Println(row(records[:n]))
		groups, records = append(groups, records[:n]), records[n:]
	}
	fmt.Println("\n| workload | peer | measure | each run |\n|---|---|---|---|")
	for _, runs := range groups {
		printNotes(runs)
	}
	return nil
}

func printNotes(runs []record) {
	for _, name := range slices.Sorted(maps.Keys(runs[0].Notes)) {
		var values []string
		for _, r := range runs {
			values = append(values, number(r.Notes[name]))
		}
		fmt.Printf("| %s | %s | %s | %s |\n", runs[0].Workload, runs[0].Peer, name, strings.Join(values, ", "))
	}
}

func row(runs []record) string {
	// cell gives "median (worst)"; of two runs the median is their mean.
	cell := func(worst func([]float64) float64, value func(record) float64) string {
		var v []float64
		for _, r := range runs {
			v = append(v, value(r))
		}
		slices.Sort(v)
		median := number((v[(len(v)-1)/2] + v[len(v)/2]) / 2)
		if len(v) == 1 {
			return median
		}
		return median + " (" + number(worst(v)) + ")"
	}
	lowest, highest := slices.Min[[]float64], slices.Max[[]float64]
	var errs, unanswered, rss int64
	count := "exact"
	for _, r := range runs {
		errs, unanswered, rss = errs+r.Errors, unanswered+r.InDoubt+r.Unsent, max(rss, r.PeakRSSMiB)
		if r.Stored < r.Acked || r.Stored > r.Acked+r.InDoubt {
			count = "MISMATCH"
		} else if r.Stored != r.Acked && count == "exact" {
			count = "in range"
		}
	}
	cpu := "-"
	if runs[0].ServerCPUPerM > 0 {
		cpu = cell(highest, func(r record) float64 { return r.ServerCPUPerM })
	}
	return fmt.Sprintf("| %s | %s | %d | %s | %s | %s | %s | %s | %s | %d | %d | %d | %s |",
		runs[0].Workload, runs[0].Peer, len(runs),
		cell(lowest, func(r record) float64 { return r.PerSec }),
		cell(highest, func(r record) float64 { return r.P50 }),
		cell(highest, func(r record) float64 { return r.P99 }),
		cell(highest, func(r record) float64 { return r.P999 }),
		cell(highest, func(r record) float64 { return float64(r.MaxGapMs) }),
		cpu, rss, errs, unanswered, count)
}

func number(v float64) string {
	switch {
	case v >= 20_000:
		return fmt.Sprintf("%.0fk", v/1000)
	case v >= 10:
		return fmt.Sprintf("%.0f", v)
	}
	return fmt.Sprintf("%.1f", v)
}
