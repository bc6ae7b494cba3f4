package mayfly_test

import (
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// A package that writes with package codec has a format. This is how a new one is noticed.
func TestEveryFormatIsPinnedAndListed(t *testing.T) {
	guide, err := os.ReadFile("docs/reference/formats.md")
	if err != nil {
		t.Fatal(err)
	}
	writes := regexp.MustCompile(`\bcodec\.(Writer|Seal)\b`)
	for pkg, files := range list(t, "GoFiles", "./...") {
		pkg = path.Clean(pkg)
		samples, _ := filepath.Glob(pkg + "/testdata/*.golden")
		hasFormat := slices.ContainsFunc(files, func(name string) bool {
			source, err := os.ReadFile(filepath.Join(pkg, name))
			return err != nil || writes.Match(source)
		})
		if hasFormat && len(samples) == 0 {
			t.Errorf("%s has a format and no samples of it: see docs/reference/formats.md", pkg)
		}
		if len(samples) > 0 && !strings.Contains(string(guide), "(../../"+pkg+"/testdata)") {
			t.Errorf("docs/reference/formats.md does not list %s/testdata", pkg)
		}
	}
}
