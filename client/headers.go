package client

import "corvale.example/harrowgate/internal/proto/wire"

// MaxHeaders is the most bytes that a write's headers may take, counting 4 for each beside its name
// and value. They also count towards [MaxPayload].
const MaxHeaders = wire.MaxHeaders

// A Header is a name and a value that are stored beside a payload. A record keeps its
// headers in their order, and a name may repeat. A name is UTF-8, and a value is any bytes.
type Header struct {
	Name  string
	Value []byte
}

// Header returns the value of the record's first header of this name, and whether there is one.
func (r *Record) Header(name string) (value []byte, found bool) {
	for _, h := range r.Headers {
		if h.Name == name {
			return h.Value, true
		}
	}
	return nil, false
}

func encodeHeaders(encoded wire.Headers, headers []Header) wire.Headers {
	for _, h := range headers {
		encoded = encoded.Add([]byte(h.Name), h.Value)
	}
	return encoded
}

func headersSize(headers []Header) (size int) {
	for _, h := range headers {
		size += wire.HeaderOverhead + len(h.Name) + len(h.Value)
	}
	return size
}

// decodeHeaders returns headers whose values alias encoded.
func decodeHeaders(encoded wire.Headers) (headers []Header) {
	for name, value := range encoded.All() {
		headers = append(headers, Header{string(name), value})
	}
	return headers
}
