package report

import (
	"bytes"
	_ "embed"
	"fmt"
	"html/template"
	"math"
	"slices"
	"strings"
)

//go:embed page.html
var pageText string

// The plot area of every chart, in the units of its viewBox.
const plotWidth, plotHeight = 860.0, 130.0

// maxFullLabels is how many faults a chart has room to describe. Beyond it, each gets one word.
const maxFullLabels = 2

type chart struct {
	Title, Class string
	Line, Area   string // SVG points
	Rows, Times  []mark
	Limit        *mark
	Infinite     []float64 // where the value is off the scale
	Faults       []band
}

type mark struct {
	At    float64
	Label string
}

type band struct {
	X, Width, LabelY float64
	Label, Title     string
}

// step is a round number that cuts span into at most parts pieces.
func step(span, parts float64) float64 {
	power := math.Pow(10, math.Floor(math.Log10(span/parts)))
	for _, m := range []float64{1, 2, 5} {
		if m*power*parts >= span {
			return m * power
		}
	}
	return 10 * power
}

// chart plots one value of each of the first seconds. A limit above 0 is drawn too.
func (r *Report) chart(title, class string, seconds int, limit float64, value func(Second) float64) chart {
	c, span, top := chart{Title: title, Class: class}, max(r.Duration, float64(len(r.Timeline))), max(limit, 4)
	timeline := r.Timeline[:min(seconds, len(r.Timeline))]
	for _, s := range timeline {
		if v := value(s); !math.IsInf(v, 0) {
			top = max(top, v)
		}
	}
	faults := r.Faults
	if len(r.Events) <= maxFullLabels { // more of them overlap, and are only listed
		faults = slices.Concat(r.Events, faults)
	}
	if class == "rate" && len(faults) > 0 {
		top *= 1.3 // room for their labels
	}
	row := step(top, 4)
	top = math.Ceil(top/row) * row
	x := func(t float64) float64 { return math.Round(10*plotWidth*min(t, span)/span) / 10 }
	y := func(v float64) float64 { return math.Round(10*plotHeight*(1-min(v, top)/top)) / 10 }
	for v := 0.0; v <= top; v += row {
		c.Rows = append(c.Rows, mark{y(v), number(v)})
	}
	for t := 0.0; t <= span; t += max(1, step(span, 12)) {
		c.Times = append(c.Times, mark{x(t), fmt.Sprintf("%g s", t)})
	}
	if limit > 0 {
		c.Limit = &mark{y(limit), "cap " + number(limit)}
	}
	var points strings.Builder
	for i, s := range timeline {
		t := float64(i) + 0.5
		fmt.Fprintf(&points, "%g,%g ", x(t), y(value(s)))
		if math.IsInf(value(s), 0) {
			c.Infinite = append(c.Infinite, x(t))
		}
	}
	c.Line = points.String()
	c.Area = fmt.Sprintf("%g,%g %s%g,%g", x(0.5), y(0), c.Line, x(float64(len(timeline))-0.5), y(0))
	for i, f := range faults {
		label := f.What
		if len(faults) > maxFullLabels {
			label, _, _ = strings.Cut(label, " ")
		}
		c.Faults = append(c.Faults, band{x(f.At), max(0, x(f.Until)-x(f.At)), float64(12 + i%2*14), label, f.What})
	}
	return c
}

func (s Second) worstLag() (worst float64) {
	for _, lag := range s.Lag {
		if !lag.infinite() {
			worst = max(worst, float64(lag))
		}
	}
	return worst
}

// HTML is the report as one page that needs no other file, script or network.
func (r *Report) HTML() ([]byte, error) {
	page, err := template.New("").Funcs(template.FuncMap{"number": number[uint64]}).Parse(pageText)
	if err != nil {
		return nil, err
	}
	all, due := len(r.Timeline), int(math.Ceil(r.Duration))
	var b bytes.Buffer
	err = page.Execute(&b, struct {
		*Report
		Charts []chart
	}{r, []chart{
		r.chart("Acknowledged writes a second", "rate", all, 0, func(s Second) float64 { return float64(s.Acked) }),
		r.chart("p99 ready latency in ms, by the second in which writes fell due", "latency", due, 0, func(s Second) float64 { return float64(s.ReadyP99) }),
		r.chart("Lag in ms of the serving replica that trails most", "latency", due, 0, Second.worstLag),
		r.chart("Slots in use", "slots", all, float64(r.Table.Cap), func(s Second) float64 { return float64(s.Sessions) }),
	}})
	return b.Bytes(), err
}
