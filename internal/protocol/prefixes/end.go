package prefixes

// GetEnd returns the least string above every key under prefix, or "" if there is none.
func GetEnd(prefix string) string {
	for last := len(prefix) - 1; last >= 0; last-- {
		if prefix[last] != 0xff {
			return prefix[:last] + string([]byte{prefix[last] + 1})
		}
	}
	return ""
}

// ClampEnd returns the lower of endKey and the end of prefix, where "" stands for no bound.
func ClampEnd(prefix, endKey string) string {
	if end := GetEnd(prefix); endKey == "" || end != "" && end < endKey {
		return end
	}
	return endKey
}
