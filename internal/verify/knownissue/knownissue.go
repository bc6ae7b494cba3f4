// Package knownissue marks a test as expected to fail, because it shows a bug
// that is listed in docs/limitations.md.
package knownissue

import (
	"strings"
	"testing"
)

// Expect ends a test that shows the open bug id. The test sets its scene as any
// other does, and passes the verdict of its last check as err, which is nil if
// the promise was kept.
//
// The test passes only if err names the symptom. So it fails when the bug has
// gone, and when something else is wrong.
func Expect(t testing.TB, id, symptom string, err error) {
	t.Helper()
	switch {
	case err == nil:
		t.Errorf("known issue %s has gone: make this an ordinary test, and take it out of docs/limitations.md", id)
	case !strings.Contains(err.Error(), symptom):
		t.Errorf("known issue %s should show as %q, and this is something else: %v", id, symptom, err)
	default:
		t.Logf("failed as expected, for known issue %s: %v", id, err)
	}
}
