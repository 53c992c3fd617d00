package health

// Reachability is the result of the probes of one address. The zero value is an address that has not been reached.
type Reachability struct {
	isReachable bool
	lastErr     error
}

// RecordProbe takes the result of a probe.
func (r *Reachability) RecordProbe(err error) {
	r.isReachable, r.lastErr = err == nil || r.isReachable && r.lastErr == nil, err
}

// IsReachable reports whether one of the last two probes has succeeded.
func (r *Reachability) IsReachable() bool { return r.isReachable }

// GetLastError returns the result of the last probe, or nil before the first.
func (r *Reachability) GetLastError() error { return r.lastErr }
