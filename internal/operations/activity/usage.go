package activity

import (
	"cmp"
	"maps"
	"slices"
	"strings"
)

// maxUsageCount limits the keys and the prefixes in one node's report.
const maxUsageCount = 100

// Rates are estimates for each second of the last Window. Byte counts cover keys and stored values.
type Rates struct {
	Writes       float64 `json:"writes_per_second"`
	WrittenBytes float64 `json:"written_bytes_per_second"`
	// Reads counts the records of plain reads and scans. A read from a view reaches no node.
	Reads          float64 `json:"reads_per_second"`
	ReadBytes      float64 `json:"read_bytes_per_second"`
	Deliveries     float64 `json:"deliveries_per_second"`
	DeliveredBytes float64 `json:"delivered_bytes_per_second"`
}

func (r *Rates) add(other Rates) {
	r.Writes += other.Writes
	r.WrittenBytes += other.WrittenBytes
	r.Reads += other.Reads
	r.ReadBytes += other.ReadBytes
	r.Deliveries += other.Deliveries
	r.DeliveredBytes += other.DeliveredBytes
}

// Order ranks rates, given the total of all that are ranked. Higher is busier.
type Order func(rates, total Rates) float64

// ByLargestShare puts whatever leads in any one rate near the top. Reads are a share of reads and
// writes together: where all reads come from views, the few others would otherwise fill the list.
func ByLargestShare(rates, total Rates) float64 {
	getShare := func(part, whole float64) float64 { return part / cmp.Or(whole, 1) }
	return max(getShare(rates.Writes, total.Writes), getShare(rates.WrittenBytes, total.WrittenBytes),
		getShare(rates.Reads, total.Reads+total.Writes), getShare(rates.ReadBytes, total.ReadBytes+total.WrittenBytes),
		getShare(rates.Deliveries, total.Deliveries), getShare(rates.DeliveredBytes, total.DeliveredBytes))
}

// Orders holds every Order by name.
var Orders = map[string]Order{
	"share":      ByLargestShare,
	"writes":     func(rates, _ Rates) float64 { return rates.Writes },
	"reads":      func(rates, _ Rates) float64 { return rates.Reads },
	"bytes":      func(rates, _ Rates) float64 { return rates.WrittenBytes + rates.GetSentBytes() },
	"deliveries": func(rates, _ Rates) float64 { return rates.Deliveries },
}

// GetSentBytes returns the rate of bytes from nodes to clients.
func (r Rates) GetSentBytes() float64 { return r.ReadBytes + r.DeliveredBytes }

// GetRates returns r, so that a type that embeds Rates can be ranked.
func (r Rates) GetRates() Rates { return r }

// SelectBusiest returns the first count of items in order, without the idle ones.
func SelectBusiest[T interface{ GetRates() Rates }](items []T, order Order, total Rates, count int) []T {
	selected := slices.DeleteFunc(slices.Clone(items), func(item T) bool { return order(item.GetRates(), total) == 0 })
	slices.SortStableFunc(selected, func(a, b T) int { return cmp.Compare(order(b.GetRates(), total), order(a.GetRates(), total)) })
	return selected[:min(len(selected), count)]
}

// Usage is the traffic of one key or prefix.
type Usage struct {
	// Name need not be valid UTF-8.
	Name []byte
	Rates
}

// usageTable adds up rates by name.
type usageTable map[string]Rates

func (t usageTable) add(name string, rates Rates) {
	rates.add(t[name])
	t[name] = rates
}

// listUsages returns the table in the order of the names.
func (t usageTable) listUsages() []Usage {
	usages := make([]Usage, 0, len(t))
	for _, name := range slices.Sorted(maps.Keys(t)) {
		usages = append(usages, Usage{[]byte(name), t[name]})
	}
	return usages
}

// listPrefixes returns key up to its first / or :, and up to the end of its {tag}, where it has those.
func listPrefixes(key string) (prefixes []string) {
	if index := strings.IndexAny(key, "/:"); index >= 0 {
		prefixes = append(prefixes, key[:index+1])
	}
	if _, afterOpen, hasOpen := strings.Cut(key, "{"); hasOpen {
		if length := strings.IndexByte(afterOpen, '}'); length > 0 {
			prefixes = append(prefixes, key[:len(key)-len(afterOpen)+length+1])
		}
	}
	return prefixes
}
