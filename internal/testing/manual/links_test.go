// Package manual has the tests of the project's Markdown files.
package manual

import (
	"fmt"
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var (
	codeBlockPattern   = regexp.MustCompile("(?ms)^```.*?^```")
	codeSpanPattern    = regexp.MustCompile("`[^`\n]*`")
	linkPattern        = regexp.MustCompile(`\]\(([^)\s#:]*)(?:#([^)\s]*))?\)`)
	headingPattern     = regexp.MustCompile(`(?m)^#+ (.*)$`)
	punctuationPattern = regexp.MustCompile(`[^\pL\pN _-]`)
)

// listAnchors returns the anchors that GitHub gives the headings of text.
func listAnchors(text string) (anchors []string) {
	counts := map[string]int{}
	for _, heading := range headingPattern.FindAllStringSubmatch(text, -1) {
		anchor := strings.ReplaceAll(punctuationPattern.ReplaceAllString(strings.ToLower(heading[1]), ""), " ", "-")
		if counts[anchor]++; counts[anchor] > 1 {
			anchor = fmt.Sprint(anchor, "-", counts[anchor]-1)
		}
		anchors = append(anchors, anchor)
	}
	return anchors
}

// The journal describes the code and the manual of its time, so its links out of the journal need only name an existing page.
func TestEveryRelativeLinkHasATarget(t *testing.T) {
	root, pages := os.DirFS("../../.."), map[string]string{}
	require.NoError(t, fs.WalkDir(root, ".", func(name string, entry fs.DirEntry, err error) error {
		if slices.Contains([]string{".git", "bin", "dist"}, name) && entry.IsDir() {
			return fs.SkipDir
		} else if err != nil || path.Ext(name) != ".md" {
			return err
		}
		text, err := fs.ReadFile(root, name)
		pages[name] = codeBlockPattern.ReplaceAllString(string(text), "")
		return err
	}))
	require.Contains(t, pages, "docs/guarantees.md")
	for name, text := range pages {
		for _, link := range linkPattern.FindAllStringSubmatch(codeSpanPattern.ReplaceAllString(text, ""), -1) {
			target, anchor := name, link[2]
			if link[1] != "" {
				target = path.Join(path.Dir(name), link[1])
			}
			isHistorical := strings.HasPrefix(name, "journal/") && !strings.HasPrefix(target, "journal/")
			if _, err := fs.Stat(root, target); err != nil {
				assert.True(t, isHistorical && path.Ext(target) == ".go", "%s links to %s, which does not exist", name, target)
			} else if targetText, isPage := pages[target]; isPage && anchor != "" && !isHistorical {
				assert.True(t, slices.Contains(listAnchors(targetText), anchor), "%s links to %s#%s, which is no heading", name, target, anchor)
			}
		}
	}
}
