// Package printable keeps users' keys, values and names from controlling a terminal or reordering a line.
package printable

import (
	"fmt"
	"io"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf16"
	"unicode/utf8"
)

// Quote returns text, or its Go string literal if text has an unprintable
// character or invalid UTF-8, or could be mistaken for such a literal.
func Quote(text string) string {
	rest := text[countPrintableASCII(text):]
	if !utf8.ValidString(rest) || strings.HasPrefix(text, `"`) || strings.ContainsFunc(rest, func(r rune) bool { return !unicode.IsPrint(r) }) {
		return strconv.Quote(text)
	}
	return text
}

type writer struct{ output io.Writer }

// NewWriter returns a writer that replaces each unprintable character, except line feed and tab,
// by its \u escape, and each invalid byte by its \x escape. JSON keeps its meaning, since it has
// such characters only within strings. A Write must not end within a character.
func NewWriter(output io.Writer) io.Writer { return writer{output} }

func (w writer) Write(data []byte) (int, error) {
	prefixLength := countPrintableASCII(data)
	escaped := append(make([]byte, 0, len(data)), data[:prefixLength]...)
	for remaining := data[prefixLength:]; len(remaining) > 0; {
		character, length := utf8.DecodeRune(remaining)
		switch {
		case character == utf8.RuneError && length == 1:
			escaped = fmt.Appendf(escaped, `\x%02x`, remaining[0])
		case unicode.IsPrint(character) || character == '\n' || character == '\t':
			escaped = append(escaped, remaining[:length]...)
		default:
			for _, unit := range utf16.AppendRune(nil, character) {
				escaped = fmt.Appendf(escaped, `\u%04x`, unit)
			}
		}
		end := length + countPrintableASCII(remaining[length:])
		escaped, remaining = append(escaped, remaining[length:end]...), remaining[end:]
	}
	if _, err := w.output.Write(escaped); err != nil {
		return 0, err
	}
	return len(data), nil
}

// countPrintableASCII returns the length of the prefix of text that needs no decoding.
func countPrintableASCII[T string | []byte](text T) (length int) {
	for length < len(text) && text[length]-' ' <= '~'-' ' {
		length++
	}
	return length
}
