package wire

// requestOverheadCost stands for the CPU time and memory of a request beyond its value.
const requestOverheadCost = 4 << 10

// GetRequestCost returns what a Prepare or Write with a value of valueBytes counts against
// a window. Requests with a value above BulkValueBytes have a window of their own.
func GetRequestCost(valueBytes int) int { return requestOverheadCost + valueBytes }
