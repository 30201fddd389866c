// Package compress measures what compressing an edge's batches would save and cost.
//
//	go test ./compress -bench . -benchtime 300ms -count 3
package compress

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// A meter is a household's, with a daily curve of load and noise on it. The
// readings are made up, in the shapes that meters send.
type meter struct {
	serial   uint64
	register float64 // kWh
	base     float64 // kW
	at       time.Time
}

// quarter advances by 15 minutes and returns the watt-hours used.
func (m *meter) quarter(r *rand.Rand) int {
	m.at = m.at.Add(15 * time.Minute)
	hour := float64(m.at.Hour()) + float64(m.at.Minute())/60
	kW := m.base * (1 + 0.6*math.Sin((hour-13)*math.Pi/12)) * math.Exp(0.5*r.NormFloat64())
	m.register += kW / 4
	return int(kW * 250)
}

func volts(r *rand.Rand) float64 { return 230 + 2.5*r.NormFloat64() }

var payloads = []struct {
	name string
	make func(*meter, *rand.Rand) []byte
}{
	{"json", func(m *meter, r *rand.Rand) []byte {
		return fmt.Appendf(nil, `{"meter":"%012d","interval_wh":[%d,%d,%d,%d],"time":"%s","import_kwh":%.3f,"export_kwh":0.000,`+
			`"voltage":[%.1f,%.1f,%.1f],"current":[%.2f,%.2f,%.2f],"power_factor":%.2f,"frequency":%.2f,"tariff":%d,"status":"ok"}`,
			m.serial, m.quarter(r), m.quarter(r), m.quarter(r), m.quarter(r), m.at.Format(time.RFC3339), m.register, volts(r), volts(r), volts(r),
			r.ExpFloat64()*2, r.ExpFloat64()*2, r.ExpFloat64()*2, 0.85+0.15*r.Float64(), 50+0.03*r.NormFloat64(), 1+m.at.Hour()/7%2)
	}},
	// A load profile: twelve rows of time, status, two registers, voltage and power, each with a type byte.
	{"binary", func(m *meter, r *rand.Rand) []byte {
		be := binary.BigEndian
		b := be.AppendUint32(nil, uint32(m.serial))
		for range 12 {
			wh := m.quarter(r)
			b = be.AppendUint32(append(b, 6), uint32(m.at.Unix()))
			b = be.AppendUint32(append(b, 0x11, 0, 6), uint32(m.register*1000))
			b = be.AppendUint16(append(b, 0x12), 0)
			b = be.AppendUint16(append(b, 0x12), uint16(volts(r)*10))
			b = be.AppendUint16(append(b, 0x12), uint16(4*wh))
		}
		return b
	}},
	{"encrypted", func(_ *meter, r *rand.Rand) (b []byte) {
		for range 32 {
			b = binary.LittleEndian.AppendUint64(b, r.Uint64())
		}
		return b
	}},
}

// batches returns an edge's batches of packed registrations, each with one reading,
// from random meters of 300,000.
func batches(seed uint64, payload func(*meter, *rand.Rand) []byte, size, writes int) (all [][]byte) {
	r, heard := rand.New(rand.NewPCG(seed, 1)), uint64(3e9)
	for range writes / size {
		var batch []byte
		heard += 300
		for range size {
			id := r.IntN(300_000)
			m := &meter{
				serial: 4e9 + uint64(id)*7919, register: 30_000 * r.Float64(), base: 0.4 * math.Exp(0.6*r.NormFloat64()),
				at: time.Date(2031, 5, 1, 17, 15*r.IntN(4), 0, 0, time.UTC),
			}
			s := wire.Submit{Since: heard - r.Uint64N(1e6), Window: 16, Tenure: wire.Yield, First: 1}
			for _, nonce := range []*wire.Nonce{&s.Nonce, &s.Finished} {
				binary.LittleEndian.PutUint64(nonce[:], r.Uint64())
				binary.LittleEndian.PutUint64(nonce[8:], r.Uint64())
			}
			w := wire.Write{Topic: fmt.Appendf(nil, "meters/%d", id%1024), Payload: payload(m, r)}
			w.Checksum = wire.Checksum(w.Topic, w.Payload)
			s.Writes = []wire.Write{w}
			cmd := wire.Command{Heard: heard, Gateway: true, Name: fmt.Appendf(nil, "meter-%06d", id)}
			cmd.Pack(&s, nil)
			batch = cmd.Append(batch)
		}
		all = append(all, batch)
	}
	return all
}
