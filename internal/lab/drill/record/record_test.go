package record

import (
	"bytes"
	"compress/gzip"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"
)

func TestQuantilesAreNeverTooLow(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	var all []time.Duration
	var halves [2]Histogram
	for i := range 20000 {
		d := time.Duration(math.Exp(rng.Float64()*18)) * time.Microsecond
		all = append(all, d)
		halves[i%2].Add(d)
	}
	slices.Sort(all)
	h := &halves[0]
	h.Merge(&halves[1])
	for _, q := range []float64{0.01, 0.3, 0.5, 0.99, 0.999, 1} {
		exact := all[int(math.Ceil(q*float64(len(all))))-1]
		if got := h.Quantile(q); got < exact || got > exact+exact/64+time.Microsecond {
			t.Errorf("quantile %v is %v, and exactly %v", q, got, exact)
		}
	}
	h.AddMany(Forever, 100)
	if h.Quantile(0.99) == Forever || h.Quantile(0.999) != Forever {
		t.Errorf("with 0.5%% infinite, p99 is %v and p99.9 %v", h.Quantile(0.99), h.Quantile(0.999))
	}
}

func TestLongestGapIsOfAllShards(t *testing.T) {
	const ms = time.Millisecond
	var a, b Instants
	for _, at := range []time.Duration{0, 500 * ms, 900 * ms, 5000 * ms} {
		a.Add(at)
	}
	b.Add(600 * ms)
	a.Merge(b)
	for _, c := range []struct{ from, to, end, at, length time.Duration }{
		{400 * ms, 800 * ms, 800 * ms, 600 * ms, 300 * ms},
		{0, 800 * ms, 800 * ms, 0, 500 * ms},
		{0, 1000 * ms, 1000 * ms, 900 * ms, 4100 * ms},
		{0, 6000 * ms, 10000 * ms, 5000 * ms, 5000 * ms},
	} {
		if at, length := a.LongestGap(c.from, c.to, c.end); at != c.at || length != c.length {
			t.Errorf("%+v: got %v at %v", c, length, at)
		}
	}
}

// Nothing is committed from 100 to 900 ms. A slow path brings older answers throughout.
func TestLateAnswersDoNotHideAGap(t *testing.T) {
	const ms = time.Millisecond
	var quick, slow Frontier
	for at := range 1000 {
		if at <= 100 || at >= 900 {
			quick.Add(time.Duration(at)*ms, uint64(1000+at))
		}
		slow.Add(time.Duration(at)*ms, uint64(1+at))
	}
	if at, length := Progress([]Frontier{slow, quick}, time.Second).LongestGap(0, time.Second, time.Second); at != 100*ms || length != 800*ms {
		t.Errorf("a gap of %v at %v", length, at)
	}
}

func zip(text string) []byte {
	var b bytes.Buffer
	w := gzip.NewWriter(&b)
	_, _ = w.Write([]byte(text))
	_ = w.Close()
	return b.Bytes()
}

func TestDecodeRefusesOtherFiles(t *testing.T) {
	whole := zip(`{"Format": 1, "Shard": {}}`)
	if _, err := Decode(whole); err != nil {
		t.Fatal(err)
	}
	for want, data := range map[string][]byte{
		"cut short":          zip(`{"Format": 2, "Shard": {"Devices": "AgEB"}}`),
		"format 3":           zip(`{"Format": 3, "Shard": 5}`),
		"neither":            zip(`{"Format": 1}`),
		"not a drill record": []byte("plain text"),
		"damaged":            whole[:len(whole)-3],
	} {
		if _, err := Decode(data); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestGatherRefusesMixedRecords(t *testing.T) {
	for want, spoil := range map[string]func([]*Record) []*Record{
		"":                       func(r []*Record) []*Record { return r },
		"two runs":               func(r []*Record) []*Record { r[1].Run.Start = time.Unix(1, 0); return r },
		"overrides":              func(r []*Record) []*Record { r[1].Run.Overrides.Scale = 2; return r },
		"two records of shard 0": func(r []*Record) []*Record { return append(r, r[1]) },
		"two observers":          func(r []*Record) []*Record { return append(r, r[0]) },
		"needs the observer":     func(r []*Record) []*Record { return r[1:] },
		"does not fit":           func(r []*Record) []*Record { r[1].Shard.Devices = []Device{{ID: 1 << 48}}; return r },
	} {
		run := Run{Text: "duration = 1\n[[group]]\nname = 'g'\ncount = 1"}
		set, err := Gather(spoil([]*Record{
			{Run: run, Observer: &Observer{Groups: make([]Sequence, 1)}},
			{Run: run, Shard: &Shard{Of: 2, Groups: make([]Group, 1)}},
		}))
		if want == "" && (err != nil || !slices.Equal(set.Missing, []int{1})) || want != "" && (err == nil || !strings.Contains(err.Error(), want)) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(`{"Format": 2, "Shard": {"Devices": "AQABAAAAAAAAAAAAAAEAAQE="}}`)
	f.Add(`{"Format": 2, "Observer": {"Stored": "AQAAAAAAAAAAAAABBw=="}}`)
	f.Add(`{"Format": 1, "Shard": {"Behind": {"First": 65535, "Counts": [1]}}}`)
	f.Fuzz(func(t *testing.T, text string) {
		r, err := Decode(zip(text))
		if err != nil {
			return
		}
		path := t.TempDir() + "/r" + Extension
		if err := r.Save(path); err != nil {
			t.Skip(err) // such as a year that JSON cannot hold
		}
		if _, err := Load(path); err != nil {
			t.Errorf("what was read cannot be read again: %v", err)
		}
		_, _ = Gather([]*Record{r})
	})
}
