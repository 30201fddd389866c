package hub

import "time"

// Date returns the cluster's date, and whether the edge has heard it. It needs no lock.
func (h *Hub) Date() (time.Time, bool) {
	origin := h.dateOrigin.Load()
	return time.UnixMilli(int64(origin)).Add(time.Since(started)), origin != 0
}

// CertificateTime is for tls.Config.Time. It is this machine's own only until the edge has
// heard the cluster's date, and until then the core admits nobody.
func (h *Hub) CertificateTime() time.Time {
	if date, known := h.Date(); known {
		return date
	}
	return time.Now()
}
