package ringkv

// IsQueued reports whether the loop has taken an incomplete write of key. Call it on the loop.
func (w *Writer) IsQueued(key string) bool { return w.core.FindLastOperation(key) != nil }
