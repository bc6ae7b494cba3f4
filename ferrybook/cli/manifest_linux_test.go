package cli

import (
	"bufio"
	"os"
	"strings"
	"testing"

	"github.com/ferrybook/mayfly/ferrybook/client"
)

// Bug WC5.
func TestAManifestCannotSteerATerminal(t *testing.T) {
	const hostile = "ada\u009b2J\u202e"
	one := func(yield func(client.Booking, error) bool) {
		yield(client.Booking{Name: "b2", Customer: hostile, Details: hostile}, nil)
	}
	terminal, err := os.OpenFile("/dev/ptmx", os.O_RDWR, 0) // it echoes what it is given
	if err != nil {
		t.Skip(err)
	}
	defer terminal.Close()
	if err := printManifest(terminal, one); err != nil {
		t.Fatal(err)
	}
	echo := bufio.NewScanner(terminal)
	if echo.Scan(); !echo.Scan() || strings.Count(echo.Text(), `ada\u009b2J\u202e`) != 2 {
		t.Errorf("a terminal is given %q: %v", echo.Text(), echo.Err())
	}

	var file strings.Builder
	if err := printManifest(&file, one); err != nil || strings.Count(file.String(), hostile) != 2 {
		t.Errorf("a file is given %q: %v", &file, err)
	}
}
