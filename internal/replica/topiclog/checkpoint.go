package topiclog

import (
	"math"
	"time"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/checkpoint"
)

func (m *mark) encode(e *flat.Encoder) {
	e.Uints(uint64(m.commit), uint64(m.lastRecord), m.bytes, uint64(m.time))
}

func decodeMark(d *flat.Decoder) mark {
	return mark{wire.Commit(d.Uint()), wire.Commit(d.Uint()), d.Uint(), time.Duration(checkpoint.Bounded(d))}
}

func encodeMarks(e *flat.Encoder, marks []mark) {
	e.Uint(uint64(len(marks)))
	for i := range marks {
		marks[i].encode(e)
	}
}

func decodeMarks(d *flat.Decoder) (marks []mark) {
	for range d.List("marks", math.MaxInt32) {
		marks = append(marks, decodeMark(d))
	}
	return marks
}

func (r *retention) encode(e *flat.Encoder) {
	r.floor.encode(e)
	encodeMarks(e, r.marks)
	s := &r.sweep
	e.Uints(uint64(s.done.through), uint64(s.done.topic), uint64(s.current.through), uint64(s.current.topic), uint64(s.visited))
}

func (r *retention) decode(d *flat.Decoder, topics uint64) {
	r.floor, r.marks = decodeMark(d), decodeMarks(d)
	topic := func() flat.Ref { return flat.Ref(d.AtMost("a topic number", topics)) }
	r.sweep = sweep{done: sweepResult{wire.Commit(d.Uint()), topic()}, current: sweepResult{wire.Commit(d.Uint()), topic()}, visited: int(topic())}
}

// TopicsSection is the topics.
var TopicsSection = checkpoint.Section[*State]{
	Name: "topics", Share: 3,
	Capture: func(st *State) checkpoint.Image { return st.topics.capture(st.entry.Format) },
	Load: func(st *State, d *flat.Decoder) {
		st.topics.decode(d, st.entry.Format, checkpoint.Series{Steps: st.release.loadsSteps})
	},
}

// PositionsSection is the named positions.
var PositionsSection = checkpoint.Section[*State]{
	Name: "consumers", Share: 2,
	Capture: func(st *State) checkpoint.Image {
		view, format := st.consumers.freeze(), st.entry.Format
		return checkpoint.Image{Release: view.Release, Write: func(e *flat.Encoder) { view.encode(e, format) }}
	},
	Load: func(st *State, d *flat.Decoder) { st.consumers.decode(d, st.entry.Format) },
}

// RetentionSection is the floor, the marks and the sweep. It is loaded after TopicsSection.
var RetentionSection = checkpoint.Section[*State]{
	Capture: func(st *State) checkpoint.Image {
		r := st.retention
		return checkpoint.Image{Write: r.encode}
	},
	Load: func(st *State, d *flat.Decoder) { st.retention.decode(d, uint64(st.topics.slots)) },
}

// BeginLoad comes before the sections are loaded. steps is checkpoint.Series.Steps for the topics' commit numbers.
func (st *State) BeginLoad(steps bool) { st.release.loadsSteps = steps }

// FinishLoad follows the loading of all sections, from format 2 on. It builds the indexes that depend on several.
func (st *State) FinishLoad(d *flat.Decoder) {
	together(st.follows.len(), func() { st.follows.countAll(&st.consumers) }, func() { st.linkRelease(d) })
}
