// Package text reads files, variables and flags as people save and type them, and
// prints users' text so that a terminal does not act on it.
package text

import (
	"os"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// ReadFile returns a file's text as UTF-8, without a byte-order mark. A file
// that has no such mark is returned as it is.
func ReadFile(path string) ([]byte, error) {
	data, err := os.ReadFile(path)
	if err == nil {
		data, _, err = transform.Bytes(unicode.BOMOverride(transform.Nop), data)
	}
	return data, err
}

const lineEnds = "\r\n\ufeff"

// Trim removes the spaces (those that a web page adds too), line ends and byte-order mark around a value.
func Trim(value string) string { return strings.Trim(value, " \t\u00a0\u200b"+lineEnds) }

// TrimEnviron trims the variables that Mayfly reads, by itself or through the clients of
// PostgreSQL and AWS. One that was made from a file often ends in a newline.
//
// A password keeps its spaces. A blank value stays, since a token that is unset would open its port.
func TrimEnviron() {
	for _, variable := range os.Environ() {
		name, value, _ := strings.Cut(variable, "=")
		ours := strings.HasPrefix(name, "MAYFLY_") || strings.HasPrefix(name, "AWS_") || strings.HasPrefix(name, "PG")
		switch {
		case !ours || Trim(value) == "":
		case strings.HasSuffix(name, "PASSWORD"):
			os.Setenv(name, strings.Trim(value, lineEnds))
		default:
			os.Setenv(name, Trim(value))
		}
	}
}
