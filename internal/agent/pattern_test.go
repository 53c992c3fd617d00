package agent

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFindLiteralPrefix(t *testing.T) {
	for pattern, expected := range map[string]string{"*": "", "market/*": "market/", "a?c*": "a", `a\*b*`: "a*b", `a*\[`: "a", `a\`: `a\`} {
		prefix, err := findLiteralPrefix(pattern)
		require.NoError(t, err)
		require.Equal(t, expected, prefix, pattern)
	}
	_, err := findLiteralPrefix("a*[bc]")
	require.ErrorContains(t, err, "not supported")
}

func TestMatchPatternComparesBytes(t *testing.T) {
	for _, test := range []struct {
		text, pattern string
		isMatch       bool
	}{
		{"", "*", true},
		{"abcabd", "*ab?", true},
		{"abc", "a*b", false},
		{"a*", `a\*`, true},
		{"ab", `a\?`, false},
		{`a\`, `a\`, true},
		{"é", "?", false},
		{"é", "??", true},
		{"k\xfe", "*\xff", false},
		{strings.Repeat("a", 1000) + "bc", "*a*a*a*ab*", true},
		{strings.Repeat("a", 1000), "*a*a*a*ab*", false},
	} {
		require.Equal(t, test.isMatch, matchPattern(test.text, test.pattern), "%.20q, %q", test.text, test.pattern)
	}
}

func FuzzMatchHasLiteralPrefix(f *testing.F) {
	f.Add(`a*b\`, `a\**\`)
	f.Fuzz(func(t *testing.T, text, pattern string) {
		if prefix, err := findLiteralPrefix(pattern); err == nil && matchPattern(text, pattern) {
			require.True(t, strings.HasPrefix(text, prefix))
		}
	})
}
