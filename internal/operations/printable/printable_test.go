package printable

import (
	"encoding/json"
	"io"
	"strings"
	"testing"
	"unicode"

	"github.com/stretchr/testify/require"
)

func TestWriterEscapesEveryUnprintableCharacterAndKeepsJSON(t *testing.T) {
	var characters []rune
	for character := range unicode.MaxRune + 1 {
		characters = append(characters, character)
	}
	var output strings.Builder
	require.NoError(t, json.NewEncoder(NewWriter(&output)).Encode(string(characters)))
	require.Equal(t, output.Len()-1, strings.IndexFunc(output.String(), func(r rune) bool { return !unicode.IsPrint(r) }))
	var decoded string
	require.NoError(t, json.Unmarshal([]byte(output.String()), &decoded))
	require.True(t, decoded == string(characters), "the decoded string differs")
}

func TestWriterEscapesText(t *testing.T) {
	var output strings.Builder
	_, err := io.WriteString(NewWriter(&output), "é\t\x1b[2J\r\x9b\u202e\n")
	require.NoError(t, err)
	require.Equal(t, "é\t"+`\u001b[2J\u000d\x9b\u202e`+"\n", output.String())
}
