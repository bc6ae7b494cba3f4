package knownissue_test

import (
	"errors"
	"io/fs"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/ferrybook/mayfly/internal/verify/knownissue"
)

// verdict notes a failure in place of failing.
type verdict struct {
	testing.TB
	failed bool
}

func (v *verdict) Errorf(string, ...any) { v.failed = true }

func TestOnlyTheExpectedFailurePasses(t *testing.T) {
	for err, fails := range map[error]bool{
		errors.New("3 holds are lost"): false,
		errors.New("no answer"):        true,
		nil:                            true,
	} {
		v := &verdict{TB: t}
		knownissue.Expect(v, "X1", "are lost", err)
		if v.failed != fails {
			t.Errorf("with the verdict %v, the test failed: %v", err, v.failed)
		}
	}
}

func TestTheManualListsWhatIsExpectedToFail(t *testing.T) {
	project := os.DirFS("../../..")
	page, err := fs.ReadFile(project, "docs/limitations.md")
	if err != nil {
		t.Fatal(err)
	}
	readme, err := fs.ReadFile(project, "README.md")
	if err != nil {
		t.Fatal(err)
	}
	untested := map[string]bool{}
	for _, line := range regexp.MustCompile(`(?m)^- \*\*(\w+)\.`).FindAllStringSubmatch(string(page), -1) {
		untested[line[1]] = true
	}
	inManual := maps.Clone(untested)
	for _, row := range regexp.MustCompile(`(?m)^\| ([A-Z]+\d+) \|`).FindAllStringSubmatch(string(page), -1) {
		inManual[row[1]] = true // seen, and not traced
	}
	inReadme := map[string]bool{}
	_, table, _ := strings.Cut(string(readme), "## Known issues")
	for _, row := range regexp.MustCompile(`(?m)\|((?: [A-Z]+\d+)+) \|$`).FindAllStringSubmatch(table, -1) {
		for id := range strings.FieldsSeq(row[1]) {
			inReadme[id] = true
		}
	}
	if !maps.Equal(inReadme, inManual) {
		t.Errorf("the README's known issues are %v, and docs/limitations.md lists %v", slices.Sorted(maps.Keys(inReadme)), slices.Sorted(maps.Keys(inManual)))
	}

	expect := regexp.MustCompile(`knownissue\.Expect\(t, "(\w+)"`)
	err = fs.WalkDir(project, ".", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, "_test.go") {
			return err
		}
		source, err := fs.ReadFile(project, path)
		for _, call := range expect.FindAllSubmatch(source, -1) {
			id := string(call[1])
			if _, listed := untested[id]; !listed {
				t.Errorf("%s expects %s to fail, which docs/limitations.md does not list", path, id)
			}
			untested[id] = false
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	for id, missing := range untested {
		if missing {
			t.Errorf("docs/limitations.md lists %s, and no test shows it", id)
		}
	}
}
