package e2e

import (
	"bytes"
	"crypto/rand"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"
)

// A trace is any eight letters in a row of a text from rand.Text. That is 40 bits, so none appears by chance.
//
// A table's pieces are compressed with S2, which leaves random letters as they are, but for the few that repeat
// earlier bytes. So a text in a piece always leaves a trace. It does so even where no reader could decode the
// piece: in a file's free room, half overwritten, or split in two.
type trace [8]byte

// foundIn returns those of some random texts that have left a trace in any file under a folder.
func foundIn(t *testing.T, dir string, texts ...string) []string {
	var isLetter [256]bool
	traces, found := map[trace]string{}, map[string]bool{}
	for _, text := range texts {
		for i := range len(text) {
			if isLetter[text[i]] = true; i+len(trace{}) <= len(text) {
				traces[trace([]byte(text[i:]))] = text
			}
		}
	}
	check(t, filepath.WalkDir(dir, func(path string, _ fs.DirEntry, _ error) (err error) {
		data, _ := os.ReadFile(path) // it may be a folder, or have just gone
		if filepath.Ext(path) == ".zst" {
			data, err = zstd.DecodeTo(nil, data)
		}
		letters := 0 // in a row
		for i, b := range data {
			if letters++; !isLetter[b] {
				letters = 0
			} else if letters >= len(trace{}) {
				if text, ok := traces[trace(data[i+1-len(trace{}):])]; ok {
					found[text] = true
				}
			}
		}
		return err
	}))
	return slices.Sorted(maps.Keys(found))
}

func TestTheSearchSeesIntoCompressedAndSplitPieces(t *testing.T) {
	t.Parallel()
	const text, other = "4HSVWQNEH5KCSMCKNK65TQZKVO", "7RTQ5IKONLQPCEPSTCW65HL5WZ"
	padding := strings.Repeat(".", 1000)
	piece := s2.Encode(nil, []byte(other[:25]+"O"+padding+text+padding)) // its last letter repeats, with the padding
	for name, file := range map[string][]byte{
		"piece":            piece,
		"dump.zst":         zstd.EncodeTo(nil, piece),
		"half-overwritten": piece[len(piece)/2:],
		"split":            []byte(text[:13] + padding + text[13:]),
	} {
		dir := t.TempDir()
		check(t, os.WriteFile(filepath.Join(dir, name), file, 0o600))
		if bytes.Contains(file, []byte(text)) {
			t.Errorf("%s does not hide the text", name)
		}
		if found := foundIn(t, dir, text, rand.Text()); !slices.Equal(found, []string{text}) {
			t.Errorf("in %s the search finds %q", name, found)
		}
	}
}
