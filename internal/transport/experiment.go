package transport

import (
	"os"
	"strconv"
)

func getExperiment(name string, fallback int) int {
	if value, err := strconv.Atoi(os.Getenv(name)); err == nil {
		return value
	}
	return fallback
}

var (
	maxSenders       = getExperiment("X_HELPERS", 3)
	outputDivisor    = getExperiment("X_OUT", 2)
	spinMicroseconds = getExperiment("X_SPIN", 0)
)
