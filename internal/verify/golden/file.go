package golden

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// A file is samples, each under a heading. A sample is lines of hex, or if it is plain
// text, its own lines behind a mark.
const (
	preamble = "# Samples of formats, which are added to and never changed: see docs/reference/formats.md.\n"
	heading  = "== "
	textMark = "|"
)

func render(data []byte) string {
	var b strings.Builder
	if len(data) > 0 && !bytes.ContainsFunc(data, func(r rune) bool { return r != '\n' && (r < ' ' || r > '~') }) {
		for line := range bytes.SplitSeq(data, []byte("\n")) {
			fmt.Fprintf(&b, "%s%s\n", textMark, line)
		}
		return b.String()
	}
	for line := range slices.Chunk(data, 48) {
		fmt.Fprintf(&b, "%x\n", line)
	}
	return b.String()
}

func parse(text string) (map[string][]byte, error) {
	samples := map[string][]byte{}
	for _, section := range strings.Split(text, "\n"+heading)[1:] {
		lines := strings.Split(strings.TrimSpace(section), "\n")
		name, body := lines[0], strings.TrimPrefix(section, lines[0]+"\n")
		if _, taken := samples[name]; taken {
			return nil, fmt.Errorf("two samples are named %q", name)
		}
		if plain, ok := strings.CutPrefix(body, textMark); ok {
			samples[name] = []byte(strings.ReplaceAll(strings.TrimRight(plain, "\n"), "\n"+textMark, "\n"))
			continue
		}
		data, err := hex.DecodeString(strings.Join(lines[1:], ""))
		if err != nil {
			return nil, fmt.Errorf("%s: %w", name, err)
		}
		samples[name] = data
	}
	return samples, nil
}

// A Table is a sample of several parts, such as keys and their values.
type Table [][]string

// Add appends a row. Bytes and strings go in as they are, and the rest as fmt prints it.
func (t *Table) Add(cells ...any) {
	var row []string
	for _, cell := range cells {
		if b, ok := cell.([]byte); ok {
			cell = string(b)
		}
		row = append(row, fmt.Sprint(cell))
	}
	*t = append(*t, row)
}

// Bytes returns the table as text: a line for each row, with its cells quoted.
func (t Table) Bytes() []byte {
	var lines []string
	for _, row := range t {
		var cells []string
		for _, cell := range row {
			cells = append(cells, quote(cell))
		}
		lines = append(lines, strings.Join(cells, " "))
	}
	return []byte(strings.Join(lines, "\n"))
}

// quote writes in hex every byte that is not plain text, so that no table of Unicode
// has a say in the result.
func quote(cell string) string {
	var b strings.Builder
	for _, c := range []byte(cell) {
		if c < ' ' || c > '~' || c == '"' || c == '\\' {
			fmt.Fprintf(&b, `\x%02x`, c)
		} else {
			b.WriteByte(c)
		}
	}
	return `"` + b.String() + `"`
}

// ParseTable undoes [Table.Bytes].
func ParseTable(sample []byte) (t Table) {
	for line := range strings.Lines(string(sample)) {
		var row []string
		for i, part := range strings.Split(line, `"`) {
			if i%2 == 1 {
				row = append(row, Must(strconv.Unquote(`"`+part+`"`)))
			}
		}
		t = append(t, row)
	}
	return t
}
