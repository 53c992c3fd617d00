package knownissue

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

type errorCounter struct {
	*testing.T
	errorCount int
}

func (c *errorCounter) Errorf(string, ...any) { c.errorCount++ }

func TestExpectAcceptsOnlyTheStatedFailure(t *testing.T) {
	countErrors := func(isCorrect bool, message string) int {
		counter := &errorCounter{T: t}
		Expect(counter, "key is lost", func(t require.TestingT) { require.True(t, isCorrect, message) })
		return counter.errorCount
	}
	require.Equal(t, 0, countErrors(false, "the key is lost"))
	require.Equal(t, 1, countErrors(false, "the node is down"))
	require.Equal(t, 1, countErrors(true, "the key is lost"))
}

func TestManualListsEveryKnownIssue(t *testing.T) {
	const root = "../../.."
	testName := regexp.MustCompile(`\bTest[A-Z]\w*`)
	var markedTests []string
	require.NoError(t, filepath.WalkDir(root, func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, "_test.go") || filepath.Base(path) == "knownissue_test.go" {
			return err
		}
		source, err := os.ReadFile(path)
		for _, function := range strings.Split(string(source), "\nfunc ")[1:] {
			if strings.Contains(function, "knownissue.Expect(") {
				name, _, _ := strings.Cut(function, "(")
				markedTests = append(markedTests, name)
			}
		}
		return err
	}))

	page, err := os.ReadFile(filepath.Join(root, "docs", "known-issues.md"))
	require.NoError(t, err)
	require.ElementsMatch(t, markedTests, testName.FindAllString(string(page), -1))

	rowCount := strings.Count(string(page), "| `Test")
	readme, err := os.ReadFile(filepath.Join(root, "README.md"))
	require.NoError(t, err)
	require.Contains(t, string(readme), fmt.Sprintf("There are %d [known issues]", rowCount))
}
