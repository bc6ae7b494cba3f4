package knownissue_test

import (
	"errors"
	"io/fs"
	"os"
	"regexp"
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

func TestTheReadmeListsWhatIsExpectedToFail(t *testing.T) {
	project := os.DirFS("../../..")
	readme, err := fs.ReadFile(project, "README.md")
	if err != nil {
		t.Fatal(err)
	}
	_, section, _ := strings.Cut(string(readme), "\n## Known issues\n")
	section, _, _ = strings.Cut(section, "\n## ")
	untested := map[string]bool{}
	for _, line := range regexp.MustCompile(`(?m)^- \*\*(\w+)\.`).FindAllStringSubmatch(section, -1) {
		untested[line[1]] = true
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
				t.Errorf("%s expects %s to fail, which the README does not list", path, id)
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
			t.Errorf("the README lists %s, and no test shows it", id)
		}
	}
}
