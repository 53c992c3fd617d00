package listing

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
func (w *ScanWindow) RecordValue(valueBytes int) {
	w.largestBytes = max(valueBytes, w.largestBytes-w.largestBytes/scanHistoryKeys, 1)
	w.size = min(w.size+2*minScanWindow, maxScanWindow, scanWindowBytes/w.largestBytes)
}

// GetSize returns how many keys may be acquired at once. maxSize is the result of Lister.GetMaxScanWindow.
func (w *ScanWindow) GetSize(maxSize int) int {
	return max(min(w.size, maxSize), minScanWindow)
}

// EstimateBytes returns about the memory of a full window.
func (w *ScanWindow) EstimateBytes() int64 {
	return int64(w.size * (w.largestBytes + acquisitionBytes))
}

// GetMaxScanWindow bounds the memory of a window that small values have widened, and that then meets large ones. Any goroutine may call it.
func (s *Lister) GetMaxScanWindow() int {
	keyCount := s.maxPendingBytes / int64(max(s.largestListedBytes.Load(), minListedBytes))
	return int(min(max(keyCount, scanHistoryKeys), maxScanWindow, max(s.maxPendingBytes/minListedBytes, minScanWindow)))
}
