package activity

import (
	"math"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"

	"github.com/helmsgate/ringkv/internal/printable"
)

// FormatRate returns rate with thousands separators, and with one decimal if it is below 10.
func FormatRate(rate float64) string {
	if rate > 0 && rate < 10 {
		return strconv.FormatFloat(rate, 'f', 1, 64)
	}
	return humanize.Comma(int64(math.Round(rate)))
}

// FormatWriters returns the writer names of c as one printable line.
func (c Client) FormatWriters() string {
	names := make([]string, len(c.Writers))
	for index, name := range c.Writers {
		names[index] = printable.Quote(name)
	}
	return strings.Join(names, ", ")
}
