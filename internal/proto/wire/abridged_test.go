package wire

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"testing"
)

// fleetAnswers are to registrations that each carry one write, as most of a large fleet's do.
func fleetAnswers(count int) *Answers {
	random, m := rand.New(rand.NewPCG(1, 2)), &Answers{ID: 7}
	for i := range count {
		session := Commit(900_000_000 + 2*i)
		a := Answer{
			Result: Registered, Session: SessionID(session), Commit: session + 1, Next: 2, Yielded: true, Stay: 430, Roomy: true,
			First: 1, Replies: []Reply{{Applied, session + 1, 400_000 + random.Uint64N(5000)}},
		}
		binary.LittleEndian.PutUint64(a.Nonce[:], random.Uint64())
		binary.LittleEndian.PutUint64(a.Nonce[8:], random.Uint64())
		m.Frames = a.Append(m.Frames)
	}
	return m
}

func roundTrip(t *testing.T, a *Abridger, m *Answers) (abridged Frame) {
	t.Helper()
	abridged = a.Abridge(nil, m)
	var back Answers
	if err := new(Abridger).Expand(&back, abridged.Body()); err != nil || back.ID != m.ID || !bytes.Equal(back.Frames, m.Frames) {
		t.Fatalf("%x came back as %x: %v", m.Frames, back.Frames, err)
	}
	return abridged
}

func TestAFleetsAnswersAreAbridgedToUnderTwoFifths(t *testing.T) {
	m := fleetAnswers(50)
	if size := len(roundTrip(t, new(Abridger), m)); size > len(m.Frames)*2/5 {
		t.Errorf("%d bytes became %d", len(m.Frames), size)
	}
}

func TestAbridgingLosesNothing(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	var a Abridger // what one frame leaves in it must not change the next
	for range 2000 {
		m, lengths := &Answers{ID: random.Uint64()}, 1+random.IntN(3*modelCount)
		for range random.IntN(40) {
			answer := make([]byte, 13*random.IntN(lengths))
			for range random.IntN(1 + len(answer)) {
				answer[random.IntN(len(answer))] = byte(random.Uint32())
			}
			m.Frames = append(binary.LittleEndian.AppendUint32(m.Frames, uint32(len(answer))), answer...)
		}
		roundTrip(t, &a, m)
	}
}

func FuzzExpand(f *testing.F) {
	f.Add(Frame(new(Abridger).Abridge(nil, fleetAnswers(3))).Body())
	f.Add([]byte{0, 0, 0, 0, 0, 0, 0, 0, 9, 0x80, 1, 1})
	f.Add([]byte{0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 1})
	f.Fuzz(func(t *testing.T, body []byte) {
		var m Answers
		if new(Abridger).Expand(&m, body) == nil {
			roundTrip(t, new(Abridger), &m)
		}
	})
}

func BenchmarkAbridge(b *testing.B) {
	const count = 50
	m := fleetAnswers(count)
	var a Abridger
	frame := Frame(a.Abridge(nil, m))
	b.Run("abridge", func(b *testing.B) {
		for b.Loop() {
			frame = a.Abridge(frame[:0], m)
		}
		b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*count), "ns/answer")
		b.ReportMetric(float64(len(frame))/count, "B/answer")
		b.ReportMetric(float64(len(m.Frames))/count, "B/plain-answer")
	})
	b.Run("expand", func(b *testing.B) {
		var back Answers
		for b.Loop() {
			_ = a.Expand(&back, frame.Body())
		}
		b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*count), "ns/answer")
	})
}
