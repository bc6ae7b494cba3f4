package cli

import (
	"encoding/csv"
	"errors"
	"strings"
	"testing"

	"github.com/ferrybook/mayfly/ferrybook/client"
)

func TestAManifestKeepsTextAsText(t *testing.T) {
	marked := []string{
		`=HYPERLINK("http://example.com","x")`, "+44 20 7946 0000", "-1+1", "@SUM(A1)", " =1", "＝1",
		"007", "1e5", "1/2", "(5)", "$5", "#N/A", "TRUE", "false ", "March 1", "sep-2", "Mai 2027", "févr.-27", "Oktober 5, 2027", "'quoted", `"quoted"`,
	}
	plain := []string{"", "ada", "Zoë", "李", "c7", "user-123", "lorry 12 m", "Mary Truelove", "a car, and a \"bike\"\nwith =1"}
	for i, text := range append(marked, plain...) {
		var out strings.Builder
		err := printManifest(&out, func(yield func(client.Booking, error) bool) {
			yield(client.Booking{Name: "b2", State: client.Sold, Seats: []int{12, 13}, Take: client.Amounts{"-a": 1}, Customer: text, Details: text}, nil)
		})
		rows, unreadable := csv.NewReader(strings.NewReader(out.String())).ReadAll()
		if err != nil || unreadable != nil || len(rows) != 2 {
			t.Fatalf("%q is printed as %q: %v, %v", text, &out, err, unreadable)
		}
		want := text
		if i < len(marked) {
			want = "'" + text
		}
		if row := rows[1]; row[2] != "12+13" || row[3] != "'-a=1" || row[4] != want || row[5] != want {
			t.Errorf("%q is in the row %q", text, row)
		}
	}
}

// Bug YD1. Where a comma is the decimal sign, a spreadsheet splits at semicolons, and our quotes are then amid its cells.
func TestAManifestHasNoFormulaWhereverItIsSplit(t *testing.T) {
	for text, want := range map[string]string{
		"ada;=1+1;": "ada;'=1+1;", "a;;@b;+1;-1": "a;;'@b;'+1;'-1", `a;"=1`: `a;'"=1`, "a; =1": "a;' =1", "a\n=1": "a\n'=1", "a\t=1": "a\t'=1",
		"\t=1": "'\t'=1", "\r=1": "'\r'=1", "\n=1": "'\n'=1", "a;'b": "a;''b", "ada; a car\n2 dogs": "ada; a car\n2 dogs",
	} {
		var out strings.Builder
		err := printManifest(&out, func(yield func(client.Booking, error) bool) {
			yield(client.Booking{Name: "b2", State: client.Sold, Customer: text, Details: text}, nil)
		})
		rows, unreadable := csv.NewReader(strings.NewReader(out.String())).ReadAll()
		if err != nil || unreadable != nil || len(rows) != 2 || rows[1][4] != want || rows[1][5] != want {
			t.Errorf("%q is printed as %q: %v, %v", text, &out, err, unreadable)
		}
		for _, cell := range strings.FieldsFunc(out.String(), func(r rune) bool { return strings.ContainsRune(";\t\r\n", r) }) {
			if strings.IndexAny(strings.TrimLeft(cell, ` "`), "=+-@") == 0 {
				t.Errorf("%q makes the formula %s", text, cell)
			}
		}
	}
}

func TestAManifestThatCannotBeReadIsNotAnEmptyOne(t *testing.T) {
	var out strings.Builder
	err := printManifest(&out, func(yield func(client.Booking, error) bool) { yield(client.Booking{}, client.ErrNoSuchSailing) })
	if !errors.Is(err, client.ErrNoSuchSailing) || out.Len() > 0 {
		t.Errorf("it prints %q, and fails with %v", &out, err)
	}
}
