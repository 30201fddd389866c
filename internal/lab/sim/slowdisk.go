package sim

import "time"

// readSlowly returns a job of the read lane that takes the disk for as long as its bytes need. The log's writes wait meanwhile.
func (m *machine) readSlowly(work, done func()) (slowWork, slowDone func()) {
	var took time.Duration
	return func() {
		before := m.reads.bytes
		work()
		took = time.Duration(m.reads.bytes-before) * time.Second / time.Duration(m.readRate)
		m.stalledTil = max(m.stalledTil, m.w.now) + took
	}, func() { m.after(took, done) }
}

// writeSlowly has a job of the log lane end once the disk has stored what it appends.
func (m *machine) writeSlowly(work, done func()) (slowWork, slowDone func()) {
	var took time.Duration
	rate := time.Duration(m.writeRate)
	return func() {
		before := m.disk.Usage().Log
		work()
		took = time.Duration(max(0, m.disk.Usage().Log-before)) * time.Second / rate
	}, func() { m.after(took, done) }
}
