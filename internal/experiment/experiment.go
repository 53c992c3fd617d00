// Package experiment selects the alternatives that journal/write-path.md compares.
package experiment

import (
	"os"
	"strconv"
)

// GetSetting returns the environment variable name as an integer, or defaultValue.
func GetSetting(name string, defaultValue int) int {
	if value, err := strconv.Atoi(os.Getenv(name)); err == nil {
		return value
	}
	return defaultValue
}
