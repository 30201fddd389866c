package vsr

// Head returns the header of the log's last entry.
func (r *Replica) Head() Header { return *r.log.head() }
