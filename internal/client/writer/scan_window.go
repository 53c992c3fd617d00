package writer

const (
	// A scan acquires between minScanWindow and maxScanWindow keys at once, as many as fit in scanWindowBytes at the size of
	// the largest recent value. A wider window delays the writer's other writes, and gains little: see journal/decisions/ownership.md.
	minScanWindow, maxScanWindow, scanWindowBytes = 4, 2048, 8 << 20
	// scanHistoryKeys is about how many keys count as recent. So many may be acquired at once however large a later value is.
	scanHistoryKeys = 256
	// acquisitionBytes is about the memory of one acquisition without its value.
	acquisitionBytes = 512
	// minListedBytes leaves most of Options.MaxPendingBytes to other writes during a scan of small values.
	minListedBytes = 16 * acquisitionBytes
)

// ScanWindow sizes the acquisitions that a scan runs ahead of its consumer. It grows with each key, while largestBytes decays.
type ScanWindow struct {
	size, largestBytes int
}

// RecordValue follows each key that the scan has acquired.
func (s *ScanWindow) RecordValue(valueBytes int) {
	s.largestBytes = max(valueBytes, s.largestBytes-s.largestBytes/scanHistoryKeys, 1)
	s.size = min(s.size+2*minScanWindow, maxScanWindow, scanWindowBytes/s.largestBytes)
}

// GetSize returns how many keys w may acquire at once.
func (s *ScanWindow) GetSize(w *Writer) int {
	return max(min(s.size, w.GetMaxScanWindow()), minScanWindow)
}

// EstimateBytes returns about the memory of a full window.
func (s *ScanWindow) EstimateBytes() int64 {
	return int64(s.size * (s.largestBytes + acquisitionBytes))
}

// GetMaxScanWindow bounds the memory of a window that small values have widened, and that then meets large ones. Any goroutine may call it.
func (w *Writer) GetMaxScanWindow() int {
	keyCount := w.options.MaxPendingBytes / int64(max(w.largestListedBytes.Load(), minListedBytes))
	return int(min(max(keyCount, scanHistoryKeys), maxScanWindow, max(w.options.MaxPendingBytes/minListedBytes, minScanWindow)))
}
