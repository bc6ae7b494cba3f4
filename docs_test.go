package mayfly_test

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"strings"
	"testing"
)

// filesEndingIn returns the text of the project's files with a suffix, by path.
func filesEndingIn(t *testing.T, suffix string) map[string]string {
	files := map[string]string{}
	err := fs.WalkDir(os.DirFS("."), ".", func(name string, entry fs.DirEntry, err error) error {
		if (name == ".git" || name == "bin" || name == "data" || entry.Name() == "node_modules") && entry.IsDir() { // `make run` may be writing data
			return fs.SkipDir
		}
		if err != nil || !strings.HasSuffix(name, suffix) {
			return err
		}
		text, err := os.ReadFile(name)
		files[name] = string(text)
		return err
	})
	if err != nil || len(files) == 0 {
		t.Fatalf("found %d files ending in %s: %v", len(files), suffix, err)
	}
	return files
}

var (
	code        = regexp.MustCompile("(?s)```.*?```|`[^`\n]*`")
	link        = regexp.MustCompile(`\]\(([^):\s]+)\)`) // one without a scheme
	heading     = regexp.MustCompile(`(?m)^#+ (.*)`)
	punctuation = regexp.MustCompile(`[^\pL\pN _-]`)
)

// hasAnchor reports whether one of a page's headings has an anchor, as GitHub spells them.
func hasAnchor(page, anchor string) bool {
	for _, h := range heading.FindAllStringSubmatch(page, -1) {
		if strings.ReplaceAll(punctuation.ReplaceAllString(strings.ToLower(h[1]), ""), " ", "-") == anchor {
			return true
		}
	}
	return false
}

func TestLinksLeadSomewhere(t *testing.T) {
	pages := filesEndingIn(t, ".md")
	for name, page := range pages {
		for _, l := range link.FindAllStringSubmatch(code.ReplaceAllString(page, ""), -1) {
			file, anchor, _ := strings.Cut(l[1], "#")
			target := name
			if file != "" {
				target = path.Join(path.Dir(name), file)
			}
			if _, err := os.Stat(target); err != nil {
				t.Errorf("%s links to %s, which does not exist", name, l[1])
			} else if anchor != "" && !hasAnchor(pages[target], anchor) {
				t.Errorf("%s links to %s, which has no such heading", name, l[1])
			}
		}
	}
}

// The journal is left out, since it tells of tests that have gone.
func TestTheManualNamesOnlyTestsThatExist(t *testing.T) {
	exists, declaration := map[string]bool{}, regexp.MustCompile(`(?m)^func (Test\w+)`)
	for name, source := range filesEndingIn(t, "_test.go") {
		for _, d := range declaration.FindAllStringSubmatch(source, -1) {
			exists[d[1]], exists[path.Base(path.Dir(name))+"."+d[1]] = true, true
		}
	}
	mention := regexp.MustCompile("`((?:\\w+\\.)?Test[A-Z]\\w*)`")
	for name, page := range filesEndingIn(t, ".md") {
		for _, m := range mention.FindAllStringSubmatch(page, -1) {
			if !exists[m[1]] && !strings.HasPrefix(name, "journal/") {
				t.Errorf("%s names %s, which does not exist", name, m[1])
			}
		}
	}
}
