package activity

import (
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/helmsgate/ringkv/internal/operations/printable"
)

// FormatRate returns rate with thousands separators, and with one decimal if it is below 10.
func FormatRate(rate float64) string {
	if rate > 0 && rate < 10 {
		return strconv.FormatFloat(rate, 'f', 1, 64)
	}
	return humanize.Comma(int64(math.Round(rate)))
}

// FormatLag returns the lag of c, or "-" if it has no view.
func (c Client) FormatLag() string {
	switch lag := c.Lag.Round(time.Millisecond); {
	case c.IsSilent:
		return lag.Round(time.Second).String() + ", no answer"
	case c.Lag <= 0:
		return "-"
	default:
		return lag.String()
	}
}

// FormatWriters returns the writer names of c as one printable line.
func (c Client) FormatWriters() string {
	names := make([]string, len(c.Writers))
	for index, name := range c.Writers {
		names[index] = printable.Quote(name)
	}
	return strings.Join(names, ", ")
}
