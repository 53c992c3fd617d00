package agent

import (
	"errors"
	"fmt"

	"github.com/helmsgate/ringkv"
)

// maxPatternBytes bounds the time to match a key.
const maxPatternBytes = 4 * ringkv.MaxKeyBytes

// findLiteralPrefix returns the bytes that every match of pattern starts with.
func findLiteralPrefix(pattern string) (string, error) {
	if len(pattern) > maxPatternBytes {
		return "", fmt.Errorf("%w: pattern of %d bytes exceeds the limit of %d", ringkv.ErrTooLarge, len(pattern), maxPatternBytes)
	}
	var prefix []byte
	isLiteral := true
	for index := 0; index < len(pattern); index++ {
		switch pattern[index] {
		case '[':
			return "", errors.New("character classes in MATCH are not supported: use *, ? and \\")
		case '*', '?':
			isLiteral = false
		case '\\':
			index = min(index+1, len(pattern)-1)
		}
		if isLiteral {
			prefix = append(prefix, pattern[index])
		}
	}
	return string(prefix), nil
}

// matchPattern matches text against a pattern of *, ? and escapes. Like Redis it compares
// bytes; glob libraries compare runes, which makes all invalid UTF-8 equal.
func matchPattern(text, pattern string) bool {
	// After a mismatch, the last star takes one more byte of starText.
	var starText, starPattern string
	hasStar := false
	for text != "" || pattern != "" {
		tokenLength := 1
		if len(pattern) > 1 && pattern[0] == '\\' {
			tokenLength = 2
		}
		switch {
		case pattern != "" && pattern[0] == '*':
			pattern = pattern[1:]
			starText, starPattern, hasStar = text, pattern, true
		case pattern != "" && text != "" && (pattern[0] == '?' || pattern[tokenLength-1] == text[0]):
			text, pattern = text[1:], pattern[tokenLength:]
		case hasStar && starText != "":
			starText = starText[1:]
			text, pattern = starText, starPattern
		default:
			return false
		}
	}
	return true
}
