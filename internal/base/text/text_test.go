package text

import (
	"os"
	"testing"
)

func TestVariablesLoseWhatAFileAddsToThem(t *testing.T) {
	cases := map[string][2]string{
		"MAYFLY_TOKEN":          {"\ufeff abc \r\n", "abc"},
		"MAYFLY_STORE":          {"postgres://db/mayfly\n", "postgres://db/mayfly"},
		"AWS_SECRET_ACCESS_KEY": {"abc\n", "abc"},
		"PGPASSWORD":            {" a b \r\n", " a b "},
		"MAYFLY_ADMIN_TOKEN":    {"\n", "\n"},
		"SOMEONE_ELSES":         {"abc\n", "abc\n"},
	}
	for name, c := range cases {
		t.Setenv(name, c[0])
	}
	TrimEnviron()
	for name, c := range cases {
		if got := os.Getenv(name); got != c[1] {
			t.Errorf("%s is %q, want %q", name, got, c[1])
		}
	}
}
