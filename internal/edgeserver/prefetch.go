package edgeserver

import (
	"reflect"
	"unsafe"

	"corvale.example/harrowgate/internal/trial"
)

var prefetching = trial.Int("PREFETCH", 1) == 1

// A footprint is the memory that reading or writing a stream touches.
type footprint struct {
	count int
	spans [8]struct {
		at   unsafe.Pointer
		size uintptr
	}
}

func (f *footprint) add(v reflect.Value) {
	for v.Kind() == reflect.Interface {
		v = v.Elem()
	}
	f.spans[f.count].at, f.spans[f.count].size = v.UnsafePointer(), v.Type().Elem().Size()
	f.count++
}

func (st *stream) survey() {
	conn := reflect.ValueOf(st.tls)
	for side, f := range map[string]*footprint{"in": &st.reading, "out": &st.writing} {
		cipher := conn.Elem().FieldByName(side).FieldByName("cipher")
		f.add(conn)
		f.add(cipher)
		f.add(cipher.Elem().Elem().FieldByName("aead"))
		f.add(reflect.ValueOf(st.socket))
		f.add(reflect.ValueOf(st.socket.descriptor))
	}
	if st.conn != nil {
		st.reading.add(reflect.ValueOf(st.conn))
		st.reading.add(reflect.ValueOf(st.conn).Elem().FieldByName("credential"))
	}
}

//go:noinline
func (f *footprint) load() (sum byte) {
	for _, s := range f.spans[:f.count] {
		for i := uintptr(0); i < s.size; i += 64 {
			sum += *(*byte)(unsafe.Add(s.at, i))
		}
	}
	return sum
}
