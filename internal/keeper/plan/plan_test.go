package plan

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"github.com/ferrybook/mayfly/internal/proto/group"
	"github.com/ferrybook/mayfly/internal/proto/mail"
)

// TestScripts runs those in testdata. The command "need" shows what each crew lacks, and "next" who makes room after a wait.
// Each line is a crew: its name, a letter for each slot, and any of these:
//
//	suspect      all its records are
//	dead=1,3,0   it has three groups, with a dead shard for node 1, for node 3, and for none
//	stood-in=45  the keeper stores the terms of those nodes
//	theirs       it is another keeper's
func TestScripts(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			var (
				v      View
				waited time.Duration
				out    strings.Builder
			)
			d.MaybeScanArgs(t, "waited", &waited)
			for line := range strings.Lines(d.Input) {
				c := parseCrew(t, strings.Fields(line))
				if c.Waited = waited; strings.Contains(line, "theirs") {
					v.Others = append(v.Others, enter(&c).Want)
				} else {
					v.Crews = append(v.Crews, c)
				}
			}
			if d.Cmd == "need" {
				for _, c := range v.Crews {
					n := c.Need()
					fmt.Fprintf(&out, "%s is %s, and needs [%s]\n", name(c.ID), rankName(n.Rank), nodes(n.Slots))
				}
				return out.String()
			}
			dismiss, wants := Next(v)
			for _, d := range dismiss {
				fmt.Fprintf(&out, "dismiss %s/%d%s\n", name(d.Crew), d.Node, map[bool]string{true: ", which is needed"}[d.Needed])
			}
			printWants(&out, wants)
			return out.String()
		})
	})
}

func printWants(out *strings.Builder, wants []mail.Want) {
	for _, w := range wants {
		fmt.Fprintf(out, "%s waits as %s, and asks others for %d\n", name(w.Crew), rankName(w.Rank), w.Places)
	}
}

// states has the letters of a script. P is a worker that is pinned.
var states = map[rune]State{'s': Stranded, '.': Empty, '?': Asking, 'x': Barred, 'L': Leaving, 'S': Starting, 'U': Unsteady, 'W': Steady, 'P': Steady}

func parseCrew(t *testing.T, words []string) (c Crew) {
	id, _ := strconv.Atoi(strings.TrimPrefix(words[0], "crew-"))
	c.ID = group.Crew(id)
	g, dead := Group{Size: len(words[1])}, "0"
	for i, letter := range words[1] {
		c.Slots[i] = Slot{State: states[letter], Pinned: letter == 'P'}
	}
	for _, word := range words[2:] {
		switch key, value, _ := strings.Cut(word, "="); key {
		case "suspect":
			g.Suspect = true
		case "dead":
			dead = value
		case "stood-in":
			g.StoodIn = parseNodes(value)
		case "theirs":
		default:
			t.Fatalf("what is %q?", word)
		}
	}
	for each := range strings.SplitSeq(dead, ",") {
		if g.Dead, g.Voting = parseNodes(each), 0; !g.Suspect {
			g.Trusted = c.slots(func(s State) bool { return s >= Unsteady })
		}
		if g.Viable() {
			g.Voting = g.Trusted &^ g.Dead
		}
		c.Groups = append(c.Groups, g)
	}
	return c
}

func parseNodes(digits string) (set Set) {
	for i := range group.MaxNodes {
		set.Put(i, strings.Contains(digits, strconv.Itoa(i+1)))
	}
	return set
}

func nodes(set Set) (digits string) {
	for i := range group.MaxNodes {
		if set.Has(i) {
			digits += strconv.Itoa(i + 1)
		}
	}
	return digits
}

func name(c group.Crew) string {
	if c == group.Catalog.Crew {
		return "catalog"
	}
	return fmt.Sprint("crew-", int(c))
}

func rankName(r Rank) string {
	switch {
	case r >= Stopped:
		return fmt.Sprint("stopped+", r-Stopped)
	case r >= Serving:
		return fmt.Sprint("serving+", r-Serving)
	}
	return "the catalog"
}
