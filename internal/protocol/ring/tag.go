package ring

import "strings"

// GetTag returns the text between the first braces of key, which is empty if key has no {tag}.
func GetTag(key string) string {
	if open := strings.IndexByte(key, '{'); open >= 0 {
		if length := strings.IndexByte(key[open+1:], '}'); length > 0 {
			return key[open+1 : open+1+length]
		}
	}
	return ""
}

// HasTag reports whether key has a {tag}, without which it cannot be in a commit.
func HasTag(key string) bool { return GetTag(key) != "" }
